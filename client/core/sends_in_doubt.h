#pragma once

#include "core/inbox.h"

namespace hitless::client {

// This instance's sends in ended lineages whose notices another owner may have been given: the relayed ones, and those
// of its earlier ownerships.
//
// Only the sealed copy knows whether such a notice was committed. So they wait for the seal. Those that the copy had
// carried out are then left to its spool, and the others come back from here.
class SendsInDoubt {
 public:
  struct Send {
    RequestNumber request;  // These ascend over all the ownerships that one library has in a lineage.
    SendFailed notice;
  };

  explicit SendsInDoubt(Inbox& inbox) : inbox_(inbox) {}

  // `instance` is the name of the last of those ownerships.
  void Add(const Lineage& lineage, mailbox::InstanceId instance, std::vector<Send> sends);
  void OnAnswer(const frame::Kept& answer);
  bool empty() const { return batches_.empty(); }

 private:
  struct Batch {
    Lineage lineage;
    mailbox::InstanceId instance;
    std::vector<Send> sends;
  };

  // Returns false if it must wait for a later answer.
  bool Decide(Batch& batch, const frame::Kept& answer);

  Inbox& inbox_;
  std::vector<Batch> batches_;
};

}  // namespace hitless::client
