#pragma once

#include "mailbox/aside_desk.h"

namespace hitless::mailbox {

// Finds a message that crashes its application, with `max_deliveries`. redeliveries.h has the rule. It lives for one
// term.
class Crashes {
 public:
  Crashes(const Service& service, const sctp::Config& config, const Connections& connections, AsideDesk& aside,
          EventLog& log)
      : service_(service), config_(config), connections_(connections), aside_(aside), log_(log) {}

  void NoteFailure(const Connection& connection);
  void NoteReturn(const Connection& connection);
  void OnOwnerChanges(const std::string& application);
  // As Attachment::Deliver, but it holds back what a search for such a message needs to.
  bool DeliverTo(Connection& connection);

 private:
  Service service_;
  const sctp::Config& config_;
  const Connections& connections_;
  AsideDesk& aside_;
  EventLog& log_;
  std::map<std::string, Redeliveries> redeliveries_;
};

}  // namespace hitless::mailbox
