#include "mailbox/store_part.h"

#include "sctp/containers/prefetch.h"

namespace hitless::mailbox {

StorePart::Application& StorePart::Find(const std::string& name) {
  if (latest_ < applications_.size() && applications_[latest_].name == name) return applications_[latest_];
  latest_ = std::ranges::find(applications_, name, &Application::name) - applications_.begin();
  if (latest_ == applications_.size()) applications_.push_back({name, RunWriter(maker_), store_.Find(name)});
  return applications_[latest_];
}

void StorePart::Add(Application& to, Delivery&& delivery) {
  const size_t seats = to.mailbox ? to.mailbox->position().seats.size() : 0;
  const Delivery& added = to.writer.PushBack(to.stretches, {}, std::move(delivery), seats);
  if (to.mailbox) to.mailbox->ChecksumIfBehindBacklog(added);
}

void StorePart::OnMessage(const std::string& application, AssociationId id, sctp::Message message, sctp::Extent tsns) {
  Add(Find(application), Delivery(Received{id, std::move(message), tsns}));
}

void StorePart::OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) {
  if (store_.watcher_) sctp::PushForOtherThread(Find(application).confirmations, {id, number});
}

void StorePart::OnPathChanged(const std::string& application, AssociationId id, const IpAddress& peer, bool up) {
  Application& to = Find(application);
  to.has_notices = true;
  Add(to, Delivery(PathChanged{id, peer, up}));
}

void StorePart::Join() {
  for (Application& each : applications_) {
    sctp::PrefetchAll(each.confirmations);
    if (!each.stretches.empty()) {
      Mailbox& mailbox = store_.Open(each.name);
      if (!each.mailbox) each.mailbox = &mailbox;
      for (Stretch& stretch : each.stretches) mailbox.Append(std::move(stretch), each.has_notices);
      each.stretches.clear();
      each.has_notices = false;
    }
    if (each.confirmations.empty()) continue;
    store_.watcher_(each.name, each.confirmations);
    each.confirmations.clear();
  }
}

}  // namespace hitless::mailbox
