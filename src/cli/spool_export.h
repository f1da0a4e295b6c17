#pragma once

#include <cstdio>
#include <memory>

#include "host/config/config.h"
#include "proxy/spooled.h"
#include "spool/file.h"

namespace hitless::cli {

// Writes what spools hold to a file that stays the caller's.
class SpoolExporter {
 public:
  virtual ~SpoolExporter() = default;
  virtual void Begin(const spool::Index& index, mailbox::SpoolCount to_come) = 0;
  virtual void SetMayBeStale(bool) {}  // of the spools that begin from now on
  virtual void End() {}                // of that spool
  virtual void AddCheckpoint(const sctp::AssociationInfo& association, ByteView checkpoint) = 0;
  virtual void Add(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message) = 0;
  virtual void Add(const sctp::AssociationInfo& association, const mailbox::SpooledFragment& fragment) = 0;
  virtual void Add(const sctp::AssociationInfo& association, const sctp::Send& send) = 0;
  virtual void AddDecoded(const proxy::Spooled::Message&) {}  // see SpoolDecoder
};

// Writes nothing.
class ExportCounter final : public SpoolExporter {
 public:
  void Begin(const spool::Index&, mailbox::SpoolCount) override {}
  void AddCheckpoint(const sctp::AssociationInfo&, ByteView) override {}
  void Add(const sctp::AssociationInfo&, const mailbox::SpooledMessage&) override { ++count_.messages; }
  void Add(const sctp::AssociationInfo&, const mailbox::SpooledFragment&) override {}
  void Add(const sctp::AssociationInfo&, const sctp::Send&) override { ++count_.sends; }
  void AddDecoded(const proxy::Spooled::Message& message) override {
    ++(message.item.reason == mailbox::AsideItem::Reason::kUnsent ? count_.sends : count_.messages);
  }
  mailbox::SpoolCount count() const { return count_; }

 private:
  mailbox::SpoolCount count_;
};

std::unique_ptr<SpoolExporter> ExportAsJsonLines(FILE* file);
// The packets are made up around the messages, so that Wireshark can decode those.
std::unique_ptr<SpoolExporter> ExportAsPcap(FILE* file, const host::Config& config);

}  // namespace hitless::cli
