#include "node/spent.h"

namespace hitless::node {
namespace {

pair::MailboxKey KeyOf(const std::string& application) { return {Crc32c(AsBytes(application))}; }

}  // namespace

void FillIn(pair::Progress& progress, const mailbox::Store& store) {
  progress.deposed = store.deposed();
  for (const auto& [application, mailbox] : store.mailboxes()) {
    const mailbox::Position& position = mailbox.position();
    progress.mailboxes.push_back({KeyOf(application), position.committed.value, position.last.value});
  }
}

std::vector<mailbox::SpentElsewhere> SpentIn(const mailbox::Store& store, const std::optional<pair::Lead>& lead) {
  std::vector<mailbox::SpentElsewhere> spent;
  if (!lead) return spent;
  for (const auto& [application, mailbox] : store.mailboxes()) {
    spent.push_back({application, {lead->SpentThrough(KeyOf(application))}});
  }
  return spent;
}

std::vector<mailbox::InstanceId> DeposedIn(const std::optional<pair::Record>& record) {
  std::vector<mailbox::InstanceId> deposed;
  if (!record) return deposed;
  for (const uint64_t instance : record->spent.deposed) deposed.push_back({instance});
  return deposed;
}

}  // namespace hitless::node
