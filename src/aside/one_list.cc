#include "aside/one_list.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

namespace hitless::aside {
namespace {

// /tmp may be in memory.
std::string FolderForCopies() {
  const char* const chosen = std::getenv("TMPDIR");
  return chosen != nullptr ? chosen : "/var/tmp";
}

absl::Status CannotKeepCopies() {
  return absl::UnavailableError(fmt::format("The copies cannot be gathered in {}: {}. Set TMPDIR to another folder.",
                                            FolderForCopies(), std::strerror(errno)));
}

}  // namespace

void OneList::AddSetAside(Item item) {
  if (set_aside_names_.insert(item.name).second && IsChosen(item)) set_aside_.push_back(std::move(item));
}

void OneList::AddBlock(ByteView encoded, uint32_t run_at_work) {
  const mailbox::RetainedBlock block(encoded);
  if (!block.messages.empty()) oldest_copy_ = std::min(oldest_copy_, block.time);
  Run* const run = Count(block);
  const bool has_ended = block.notes && block.notes->run != run_at_work;
  if (block.notes) {
    lost_readers_.insert(block.notes->lost_readers.begin(), block.notes->lost_readers.end());
    for (const auto& [reader, tsn] : block.notes->never_sent) never_sent_.emplace(reader, tsn);
    has_spared_ |= block.notes->is_spared;
  }
  for (size_t index = 0; index < block.messages.size(); ++index) {
    if (block.notes && index < block.notes->readers.size()) {
      // Whether a proxy's copy is in doubt may show only in later blocks.
      const Item item = block.ItemAt(index, lineage_);
      if (IsChosen(item) && !set_aside_names_.contains(item.name))
        Keep(item, {block.notes->readers[index], block.messages[index].tsn, block.notes->is_spared});
    } else if (choice_.all_copies || !choice_.names.empty() || (block.notes && block.notes->LacksReceipt(index)))
      AddCopy(block.ItemAt(index), run, has_ended);
  }
}

OneList::Run* OneList::Count(const mailbox::RetainedBlock& block) {
  if (!block.notes) return nullptr;
  Run& run = runs_[block.notes->run];
  // Other copies of this very second may be among those that have left.
  if (block.notes->reads > run.reads + block.messages.size()) run.whole_since = block.time + 1;
  run.reads = std::max(run.reads, block.notes->reads);
  run.without_receipt = std::max(run.without_receipt, block.notes->without_receipt);
  return &run;
}

std::pair<OneList::Names::iterator, bool> OneList::Remember(const std::string& name) {
  constexpr size_t kNamesRemembered = 1'000'000;
  if (names_.size() > kNamesRemembered) earlier_names_ = std::exchange(names_, {});
  return (earlier_names_.contains(name) ? earlier_names_ : names_).try_emplace(name, false);
}

void OneList::AddCopy(Item item, Run* run, bool has_ended) {
  const auto [seen, is_new] = Remember(item.name);
  const bool is_new_doubt = item.reason == Item::Reason::kNoReceipt && !std::exchange(seen->second, true);
  if (is_new_doubt) ++run->found_without_receipt;
  if (!IsChosen(item) || set_aside_names_.contains(item.name)) return;

  const bool is_in_doubt = is_new_doubt && has_ended;
  const bool takes_any = choice_.all_copies || !choice_.names.empty();
  if (!has_ended) item.reason = Item::Reason::kRetained;
  if (takes_any ? is_new : is_in_doubt) {
    Keep(item, {});
  } else if (is_in_doubt) {
    doubted_later_.insert(item.name);
  }
}

void OneList::Keep(const Item& item, Origin origin) {
  if (!choice_.names.empty()) found_.insert(item.name);
  if (!status_.ok()) return;
  if (!kept_) {
    const int file = open(FolderForCopies().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (file >= 0) kept_.reset(fdopen(file, "w+"));
  }
  Bytes record;
  Encoder{record}(static_cast<uint32_t>(EncodedSize(origin, item)), origin, item);
  if (!kept_ || std::fwrite(record.data(), record.size(), 1, kept_.get()) != 1) status_ = CannotKeepCopies();
  ++kept_count_;
}

// The spared copies are the older, and each peer's messages are to come in their order.
absl::Status OneList::EachKept(const std::function<void(const Item&)>& take) {
  names_.clear();
  earlier_names_.clear();
  const absl::Status status = has_spared_ ? EachKept(/*that_is_spared=*/true, take) : absl::OkStatus();
  return status.ok() ? EachKept(/*that_is_spared=*/false, take) : status;
}

absl::Status OneList::EachKept(bool that_is_spared, const std::function<void(const Item&)>& take) {
  if (status_.ok() && kept_ && std::fseek(kept_.get(), 0, SEEK_SET) != 0) status_ = CannotKeepCopies();
  if (!status_.ok()) return status_;
  Bytes record;
  for (uint64_t left = kept_count_; left > 0; --left) {
    uint32_t size = 0;
    if (std::fread(&size, sizeof size, 1, kept_.get()) != 1) return CannotKeepCopies();
    record.resize(size);
    if (std::fread(record.data(), size, 1, kept_.get()) != 1) return CannotKeepCopies();
    Origin origin;
    Item item;
    Decoder{record}(origin, item);
    if (origin.is_spared != that_is_spared) continue;
    const std::optional<uint64_t> reader = origin.reader;
    const bool is_lost = reader && (item.reason == Item::Reason::kNoReceipt ||
                                    (lost_readers_.contains(*reader) && !never_sent_.contains({*reader, origin.tsn})));
    if (is_lost || doubted_later_.contains(item.name)) item.reason = Item::Reason::kNoReceipt;
    const bool is_wanted = is_lost || choice_.all_copies || !choice_.names.empty();
    if (!reader || (is_wanted && Remember(item.name).second)) take(item);
  }
  return absl::OkStatus();
}

std::optional<std::string> OneList::MissingName() const {
  for (const std::string& name : choice_.names) {
    if (!found_.contains(name) && !set_aside_names_.contains(name)) return name;
  }
  return std::nullopt;
}

std::string OneList::FirstLine(int64_t now, bool is_whole, uint64_t messages) const {
  int64_t from = std::min(oldest_copy_, now);
  uint64_t left = 0;
  for (const auto& [number, run] : runs_) {
    from = std::max(from, std::min(run.whole_since, now));
    left += run.without_receipt - std::min(run.without_receipt, run.found_without_receipt);
  }
  if (messages == 0 && left == 0 && is_whole && !choice_.all_copies) return {};  // There is nothing to say.
  return nlohmann::ordered_json{{"type", "window"},    {"application", application_},  {"from", from},
                                {"to", now},           {"left_without_receipt", left}, {"whole", is_whole},
                                {"messages", messages}}
      .dump();
}

absl::Status OneList::Print(int64_t now, bool is_whole, const std::function<void(const std::string&)>& print) {
  Place place{0, set_aside_.size()};
  if (absl::Status status = EachKept([&](const Item&) { ++place.lines; }); !status.ok()) return status;
  if (const std::string first = FirstLine(now, is_whole, place.lines); !first.empty()) print(first);
  const absl::Status status = EachKept([&](const Item& item) {
    ++place.line;
    print(Export(item, place));
  });
  if (!status.ok()) return status;
  for (const Item& item : set_aside_) {
    ++place.line;
    print(Export(item, place));
  }
  return absl::OkStatus();
}

}  // namespace hitless::aside
