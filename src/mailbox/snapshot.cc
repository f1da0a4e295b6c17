#include "mailbox/snapshot.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kStepSize = 64 * kKiB;

}  // namespace

Snapshot::Snapshot(const Store& store, Recorder& out, sctp::Reuser* reuser)
    : store_(store), out_(out), reuser_(reuser) {
  for (const auto& [application, mailbox] : store.mailboxes()) {
    out.Record(PositionRestated{application, mailbox.position()});
    remainders_.push_back({{.application = application}, mailbox.position().last});
  }
}

bool Snapshot::StepPayloads() {
  size_t emitted = 0;
  for (; !remainders_.empty(); remainders_.pop_back()) {
    Remainder& remainder = remainders_.back();
    const Mailbox& mailbox = *store_.Find(remainder.queue.application);
    for (; remainder.newest > mailbox.position().committed; --remainder.newest.value) {
      if (emitted >= kStepSize) return true;
      if (const auto first = reuser_ ? reuser_->Reuse(remainder.queue, remainder.newest.value) : std::nullopt) {
        remainder.newest = {*first - 1};
        return true;
      }
      emitted += RestateNewest(remainder);
    }
  }
  return false;
}

bool Snapshot::StepNewest(size_t count) {
  for (Remainder& remainder : remainders_) {
    const Mailbox& mailbox = *store_.Find(remainder.queue.application);
    if (remainder.newest <= mailbox.position().committed) continue;
    bool counts = true;
    mailbox.at(remainder.newest).Visit([&]<typename Content>(const Content&) {
      counts = Content::kKind != SendFailed::kKind;
    });
    if (counts && remainder.hurried == count) continue;
    RestateNewest(remainder);
    --remainder.newest.value;
    if (counts) ++remainder.hurried;
    return true;
  }
  return false;
}

size_t Snapshot::RestateNewest(const Remainder& remainder) {
  const Delivery& delivery = store_.Find(remainder.queue.application)->at(remainder.newest);
  delivery.Visit([&]<typename Content>(const Content& content) {
    out_.Record(Restated<Content>{remainder.queue.application, remainder.newest, content});
  });
  return delivery.charge();
}

}  // namespace hitless::mailbox
