#pragma once

#include "mailbox/store.h"

namespace hitless::mailbox {

// What one shard adds to the mailboxes in a fork. It writes the deliveries into runs of its own, so that the join only
// numbers them, a stretch at a time.
class StorePart final : public sctp::UserPart {
 public:
  StorePart(Store& store, Maker maker) : store_(store), maker_(maker) {}

  void OnMessage(const std::string& application, AssociationId id, sctp::Message message, sctp::Extent tsns) override;
  void OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) override;
  void OnPathChanged(const std::string& application, AssociationId id, const IpAddress& peer, bool up) override;
  void Join() override;

 private:
  struct Application {
    std::string name;
    RunWriter writer;
    const Mailbox* mailbox = nullptr;  // once it has one
    std::vector<Stretch> stretches;
    bool has_notices = false;
    std::vector<Confirmation> confirmations;
  };

  Application& Find(const std::string& name);
  void Add(Application& to, Delivery&& delivery);

  Store& store_;
  const Maker maker_;
  std::vector<Application> applications_;
  size_t latest_ = 0;
};

}  // namespace hitless::mailbox
