#pragma once

#include <absl/strings/string_view.h>

#include <string>

#include "base/bytes.h"

namespace hitless::exec {

// A view of what may be a SIP message (RFC 3261, 7).
class SipMessage {
 public:
  struct Sender {
    absl::string_view host;  // a name or an address
    uint16_t port = 0;
  };

  explicit SipMessage(ByteView message);

  bool is_request() const;
  bool is_response() const;
  // Only a final response ends a transaction, and an ACK has none (17.1.1.3).
  bool needs_response() const;
  bool is_final_response() const;
  absl::string_view start_line() const { return start_line_; }
  // The value of the first field with that name or its compact form, with any lines that continue it.
  absl::string_view Field(absl::string_view name, absl::string_view compact = {}) const;
  std::string Branch() const;  // of the top Via, in lower case
  Sender SenderOfRequest() const;

 private:
  absl::string_view TopVia() const;
  absl::string_view OfTopVia(absl::string_view parameter) const;  // empty if it has none

  absl::string_view text_;
  absl::string_view start_line_;
};

}  // namespace hitless::exec
