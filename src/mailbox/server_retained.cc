// How the server keeps the reads that programs under `hitless exec` have it retain.
#include <fmt/core.h>

#include "mailbox/connection.h"
#include "mailbox/server.h"

namespace hitless::mailbox {

RetainedReads* Server::RetainedOf(const std::string& application) {
  if (!service_ || AsideQueue::IsMailboxOfOne(application)) return nullptr;
  return &retained_reads_.try_emplace(application, *service_, application).first->second;
}

void Server::Retain(const Connection& connection, const Retention& change) {
  if (change.run == 0) return;
  RetainedOf(connection.application)->Change(connection.instance, change);
  ShrinkRetained(connection.last_heard, connection.application);
}

// One application has an eighth of the receive memory, and all together a quarter.
void Server::ShrinkRetained(Instant now, const std::string& application) {
  constexpr Duration kWarnEvery = 10min;
  const size_t most_bytes = config_.receive_memory / 4 / std::max<size_t>(retaining_applications_, 2);
  if (!RetainedOf(application)->Shrink(most_bytes) || now < warned_of_retained_at_ + kWarnEvery) return;
  warned_of_retained_at_ = now;
  log_.Write(Severity::kWarning, "retained_reads_dropped",
             fmt::format("The retained reads of '{}' have outgrown {} bytes, so the oldest are dropped.", application,
                         most_bytes));
}

void Server::SweepRetained(Instant now) {
  std::vector<std::string> applications;
  for (const auto& [name, mailbox] : service_->store.mailboxes()) {
    if (RetainedReads::IsMailboxOfOne(name) && !mailbox.aside().empty()) {
      applications.push_back(name.substr(0, name.size() - RetainedReads::kSuffix.size()));
    }
  }
  retaining_applications_ = applications.size();
  for (const std::string& application : applications) {
    RetainedOf(application)->Sweep(now);
    ShrinkRetained(now, application);
  }
}

}  // namespace hitless::mailbox
