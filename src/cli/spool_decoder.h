#pragma once

#include "cli/spool_export.h"

namespace hitless::cli {

// Passes one spool on to another exporter, with the messages that `hitless exec` or a pool has kept in its table. It
// gives all of a pool's messages by their callers, and only at the end.
class SpoolDecoder final : public SpoolExporter {
 public:
  SpoolDecoder(SpoolExporter& to, proxy::Spooled::Source source) : to_(to), source_(source) {}

  void Begin(const spool::Index&, mailbox::SpoolCount) override {}
  void AddCheckpoint(const sctp::AssociationInfo& association, ByteView checkpoint) override;
  void Add(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message) override;
  void Add(const sctp::AssociationInfo& association, const mailbox::SpooledFragment& fragment) override;
  void Add(const sctp::AssociationInfo& association, const sctp::Send& send) override;
  void End() override;

 private:
  proxy::Spooled& spooled();

  SpoolExporter& to_;
  proxy::Spooled::Source source_;
  client::Entries table_;
  std::optional<proxy::Spooled> spooled_;  // once the table is complete. It comes first in a spool.
};

}  // namespace hitless::cli
