#include "check/table_book.h"

#include "base/codec.h"
#include "check/ledger.h"

namespace hitless::sim {
namespace {

constexpr uint32_t kContestedKeys = 2;

Bytes ValueOf(TransactionNumber transaction) {
  Bytes value;
  Encoder{value}(transaction);
  value.resize(value.size() + (transaction % 64 == 0 ? 9000 : transaction % 40), static_cast<uint8_t>(transaction));
  return value;
}

TableBook::Name NameOf(const client::Entry& entry) {
  uint32_t key = 0;
  Decoder{entry.key}(key);
  return {entry.association, key};
}

}  // namespace

std::optional<std::pair<client::Association, uint16_t>> TableBook::DrawAssociation() {
  if (latest_ups_.empty()) return std::nullopt;
  return latest_ups_[latest_ups_.size() - 1 - run_.dice.Below(std::min<size_t>(latest_ups_.size(), 6))];
}

client::Entries TableBook::DrawChanges(size_t process, const Copy& copy, std::span<const client::Outgoing> sends) {
  client::Entries changes;
  const Bytes value = ValueOf(ledger_.next_transaction());
  const auto change = [&](client::Association association, size_t number, bool puts) {
    Bytes key;
    Encoder{key}(static_cast<uint32_t>(number));
    puts ? changes.Put(association, key, value) : changes.Delete(association, key);
  };
  change(0, kContestedKeys + process, true);
  if (run_.dice.Percent(30)) {
    const size_t key = run_.dice.Below(kContestedKeys);
    change(0, key, run_.dice.Percent(60));
  }
  for (const client::Outgoing& send : sends) change(send.association, send.context, true);
  for (const auto& [name, transaction] : copy) {
    if (name.first != 0 && run_.dice.Percent(2)) change(name.first, name.second, false);
  }
  return changes;
}

void TableBook::OnCommitted(Copy& copy, const client::Entries& changes, TransactionNumber transaction, uint64_t lineage,
                            const std::function<bool(client::Association)>& sees) {
  for (const client::Entry& entry : changes) {
    const Name name = NameOf(entry);
    copy.erase(name);
    if (entry.value && sees(name.first)) copy[name] = transaction;
    if (name.first == 0) continue;
    changes_[transaction].push_back({name, entry.value.has_value()});
    if (entry.value) requests_[name] = {transaction, lineage};
    requests_[name].may_be_closed = !entry.value;
  }
}

void TableBook::OnReal(TransactionNumber transaction) {
  const auto changes = changes_.extract(transaction);
  for (const auto& [name, opens] : changes ? changes.mapped() : std::vector<Change>()) {
    Request& request = requests_.at(name);
    run_.Require(!std::exchange(opens ? request.is_opened : request.is_closed, true), "request {} is closed twice",
                 name.second);
  }
}

void TableBook::OnGiven(Copy& copy, const client::Entries& entries, bool is_live) {
  for (const client::Entry& entry : entries) {
    const Name name = NameOf(entry);
    copy.erase(name);
    if (!entry.value) continue;
    const TransactionNumber transaction = copy[name] = TransactionIn(*entry.value);
    const auto request = requests_.find(name);
    const bool was_put = name.first == 0 || (request != requests_.end() && request->second.opened_in == transaction);
    run_.Require(was_put && std::ranges::equal(*entry.value, ValueOf(transaction)), "entry {} is not what was put",
                 name.second);
    if (!is_live && name.first != 0) request->second.was_in_spool = true;
    if (is_live) ledger_.OnReal(transaction);
  }
}

void TableBook::OnReachedPeer(client::Association association, uint32_t letter) {
  const auto request = requests_.find({association, letter});
  if (request != requests_.end()) request->second.reached_peer = run_.now();
}

void TableBook::CheckHasRequests(const Copy& copy, client::Association association, Instant written) const {
  const auto end = requests_.lower_bound({association + 1, 0});
  for (auto next = requests_.lower_bound({association, 0}); next != end; ++next) {
    const auto& [name, request] = *next;
    run_.Require(request.reached_peer > written || request.may_be_closed || copy.contains(name),
                 "what may be the answer to request {} has overtaken its entry", name.second);
  }
}

// An earlier reading may have released some.
void TableBook::CheckExactSpool(const Copy& copy, uint64_t lineage,
                                const std::function<bool(TransactionNumber)>& may_repeat) const {
  for (const auto& [name, request] : requests_) {
    if (request.lineage != lineage || (copy.contains(name) && may_repeat(request.opened_in))) continue;
    run_.Require(
        copy.contains(name) ? !request.is_closed : !request.is_opened || request.may_be_closed || request.was_in_spool,
        "an exact spool is wrong about request {}", name.second);
  }
}

std::optional<std::string> TableBook::Disagreement(std::span<const Copy* const> copies, uint64_t lineage) const {
  const auto common = [](const Copy* copy) { return Copy(copy->begin(), copy->lower_bound({1, 0})); };
  for (const Copy* const copy : copies) {
    if (common(copy) != common(copies.front())) return "two workers differ in the entries that all see";
  }
  for (const auto& entry : requests_) {
    const Request& request = entry.second;
    const bool is_open = request.lineage == lineage && request.is_opened && !request.is_closed;
    const auto holders = std::ranges::count_if(copies, [&](const Copy* copy) { return copy->contains(entry.first); });
    if (holders != (is_open ? 1 : 0)) {
      return fmt::format("request {} is {}open, and {} instances have it", entry.first.second, is_open ? "" : "not ",
                         holders);
    }
  }
  return std::nullopt;
}

}  // namespace hitless::sim
