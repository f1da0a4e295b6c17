#pragma once

#include <fmt/core.h>

#include "core/convert.h"

// What is wrong with a request in itself, whatever the state of its associations.
namespace hitless::client {

template <typename... Arguments>
Result Invalid(Mistake mistake, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {.status = Status::kInvalid,
          .mistake = mistake,
          .reason = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Makes the refusal of one send that of its commit.
Result AtSend(size_t index, Result refusal);

// Each returns kOk, with no ticket, if it finds nothing.
Result CheckMessage(const Outgoing& message);
Result CheckCommit(std::span<const Progress> progress, std::span<const Outgoing> sends,
                   std::optional<ByteView> checkpoint, ByteView changes);
Result CheckOrder(const sctp::Order& order);
Result CheckAddresses(const Peer& peer);

}  // namespace hitless::client
