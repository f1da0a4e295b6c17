#pragma once

#include "site.h"

namespace hitless::mailbox::testing {

// An association with one message committed and one send unconfirmed.
class Lineages : public Site {
 protected:
  void Begin(client::Options options = {}) {
    id = a().replica->Open();
    a().replica->Arrive(id, "early");
    application = &StartOwner(options);
    application->Receive();
    application->Commit({{id, "accepted"}}, "state");
    Run();
  }

  AssociationId id;
  Application* application = nullptr;
};

}  // namespace hitless::mailbox::testing
