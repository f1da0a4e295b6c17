#include "node/replica.h"

#include "base/codec.h"

namespace hitless::node {
namespace {

constexpr uint8_t kFirstMailboxType = 64;

template <typename Fact>
bool DecodeAndApply(const RawRecord& raw, auto& store) {
  const auto fact = DecodeRecord<Fact>(raw);
  return fact && store.Apply(*fact);
}

}  // namespace

bool Replica::Apply(ByteView facts) {
  while (const auto raw = TakeRecord(facts)) {
    if (raw->type == SnapshotEnded::kType) {
      whole = true;
    } else if (!(raw->type < kFirstMailboxType ? DecodeAndApply<sctp::Fact>(*raw, associations)
                                               : DecodeAndApply<mailbox::Fact>(*raw, mailboxes))) {
      return false;
    }
  }
  const bool complete = associations.founded() && !associations.lacks_sends() && !mailboxes.lacks_deliveries();
  return facts.empty() && (complete || !whole);
}

}  // namespace hitless::node
