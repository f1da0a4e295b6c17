#pragma once

#include "mailbox/spool_contents.h"

namespace hitless::mailbox {

// Puts a message together from the fragments of several spools, as their blocks come by in merged order.
class FragmentJoiner {
 public:
  // Of a block that has fragments. Those that it has had already are passed over. Returns whether they begin a message.
  bool Add(const SpoolBlock& block);

  bool has_begun() const { return first_.has_value(); }
  // Once it is whole.
  const std::optional<SpooledMessage>& message() const { return message_; }

 private:
  bool IsContinuedBy(const SpooledFragment& fragment) const;

  uint64_t tags_ = 0;
  std::optional<SpooledFragment> first_;
  sctp::Tsn last_;
  Bytes payload_;
  std::optional<SpooledMessage> message_;
};

}  // namespace hitless::mailbox
