#include "mailbox/snapshot.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kStepSize = 64 * kKiB;

size_t SizeOf(const Received& received) { return sctp::Charge(received.message.payload.size()); }
size_t SizeOf(const SendFailed& failed) { return sctp::Charge(failed.send.message.payload.size()); }
size_t SizeOf(const auto&) { return sizeof(Notice); }

}  // namespace

Snapshot::Snapshot(const Store& store, Recorder& out) : store_(store), out_(out) {
  if (store.salvaged()) out.Record(Salvaged{});
  for (const auto& [application, mailbox] : store.mailboxes()) {
    out.Record(PositionRestated{application, mailbox.position()});
    remainders_.push_back({application, mailbox.position().last});
  }
}

bool Snapshot::StepPayloads() {
  size_t emitted = 0;
  for (; !remainders_.empty(); remainders_.pop_back()) {
    Remainder& remainder = remainders_.back();
    const Mailbox& mailbox = *store_.Find(remainder.application);
    for (; remainder.newest > mailbox.position().committed; --remainder.newest.value) {
      if (emitted >= kStepSize) return true;
      mailbox.at(remainder.newest).Visit([&]<typename Content>(const Content& content) {
        out_.Record(Restated<Content>{remainder.application, remainder.newest, content});
        emitted += SizeOf(content);
      });
    }
  }
  return false;
}

}  // namespace hitless::mailbox
