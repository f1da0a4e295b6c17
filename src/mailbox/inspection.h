#pragma once

#include "mailbox/service.h"

namespace hitless::mailbox {

// Tells nothing of another application's association.
frame::Inspected Inspect(const Service& service, std::string_view application, const frame::Inspect& question);

}  // namespace hitless::mailbox
