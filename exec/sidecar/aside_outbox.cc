#include "sidecar/aside_outbox.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr size_t kBytesInRequest = 256 * kKiB;
constexpr Duration kConfirmedWithin = 1s;
constexpr Duration kLookAtFileEvery = 1s;

}  // namespace

void AsideOutbox::AddInPieces(std::vector<aside::Item> items, const Request& pattern) {
  for (auto next = items.begin(); next != items.end();) {
    Request request = pattern;
    std::vector<aside::Item>& added = request.change.added;
    for (size_t bytes = 0;
         next != items.end() && bytes < kBytesInRequest && added.size() < mailbox::AsideChange::kMostItems;) {
      bytes += added.emplace_back(std::move(*next++)).payload.size();
    }
    Send(std::move(request));
  }
}

void AsideOutbox::Withdraw(const std::vector<std::string>& names) {
  if (store_) store_->Remove(names).IgnoreError();  // They would only stay on the list.
  for (std::span rest(names); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), mailbox::AsideChange::kMostItems));
    Send({.change = {.withdrawn = {some.begin(), some.end()}}});
    rest = rest.subspan(some.size());
  }
}

void AsideOutbox::Send(Request request) {
  Bytes encoded;
  Encoder{encoded}(request.change);
  request.number = context_.uplink ? context_.uplink->client().SetAside(encoded) : 0;
  request.sent_at = context_.now;
  request.number != 0 ? unconfirmed_.push_back(std::move(request)) : PutOnFile(request);
}

aside::Store* AsideOutbox::OpenStore() {
  if (store_) return &*store_;
  absl::StatusOr<aside::Store> store =
      aside::Store::Open(context_.settings.aside_file, {context_.pair, context_.settings.gateway.application});
  if (!store.ok()) context_.complaints.Add(fmt::format("Cannot use {}.", std::string(store.status().message())));
  return store.ok() ? &store_.emplace(*std::move(store)) : nullptr;
}

void AsideOutbox::PutOnFile(Request& request) {
  const std::vector<aside::Item>& items = request.change.added;
  if (items.empty() || std::exchange(request.is_on_file, true)) return;
  const absl::Status status = OpenStore() ? store_->Add(items) : absl::UnavailableError("it is not open");
  if (status.ok()) {
    return context_.complaints.Add(
        fmt::format("The pair does not take messages that are set aside, so they wait in {}. See `hitless exec aside`.",
                    context_.settings.aside_file));
  }
  has_failed_ = true;
  Log("Cannot set {} messages aside ({}). `hitless mailbox import` takes them from these lines:", items.size(),
      std::string(status.message()));
  for (const aside::Item& item : items) Log("{}", aside::Export(item));
}

void AsideOutbox::Turn() {
  for (; !unconfirmed_.empty(); unconfirmed_.pop_front()) {
    Request& request = unconfirmed_.front();
    const client::Status status = context_.uplink->client().SetAsideOutcome(request.number);
    if (status == client::Status::kTimedOut) break;
    if (status != client::Status::kOk) {
      PutOnFile(request);
    } else if (request.is_on_file && store_) {
      std::vector<std::string> names;
      for (aside::Item& item : request.change.added) names.push_back(std::move(item.name));
      if (store_->Remove(names).ok()) next_look_ = kLongAgo;
    }
  }
  for (Request& request : unconfirmed_) {
    if (context_.now < request.sent_at + kConfirmedWithin) break;
    PutOnFile(request);
  }
}

void AsideOutbox::PassFileOn() {
  if (context_.now < next_look_ || !empty()) return;
  next_look_ = context_.now + kLookAtFileEvery;
  if (!store_ && (access(context_.settings.aside_file.c_str(), F_OK) != 0 || !OpenStore())) return;
  std::vector<aside::Item> items;
  const auto take = [&](aside::Item item) { items.push_back(std::move(item)); };
  if (store_->ForEach(take, mailbox::AsideChange::kMostItems).ok()) AddInPieces(std::move(items), {.is_on_file = true});
}

void AsideOutbox::Close() {
  Turn();
  for (Request& request : std::exchange(unconfirmed_, {})) PutOnFile(request);
}

}  // namespace hitless::exec
