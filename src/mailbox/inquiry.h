#pragma once

#include "mailbox/service.h"

namespace hitless::mailbox {

// What has become of the accepted sends that an instance of that application asks about.
frame::Settled AnswerInquiry(const Service& service, const std::string& application, const frame::Inquiry& inquiry);

}  // namespace hitless::mailbox
