#pragma once

#include <absl/strings/string_view.h>

#include <string>

#include "base/bytes.h"

namespace hitless::exec {

// A view of what may be a SIP message (RFC 3261, 7).
class SipMessage {
 public:
  struct Parameter {
    absl::string_view value;  // empty if there is none
    size_t offset = 0;        // of all of it in the message, from its semicolon on
    size_t size = 0;
  };

  explicit SipMessage(ByteView message);

  bool is_request() const;
  bool is_response() const;
  absl::string_view start_line() const { return start_line_; }
  // The value of the first field with that name or its compact form, with any lines that continue it.
  absl::string_view Field(absl::string_view name, absl::string_view compact = {}) const;
  Parameter OfTopVia(absl::string_view name) const;
  std::string Branch() const;  // of the top Via, in lower case

 private:
  absl::string_view text_;
  absl::string_view start_line_;
};

}  // namespace hitless::exec
