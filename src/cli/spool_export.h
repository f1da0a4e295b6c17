#pragma once

#include <cstdio>
#include <memory>

#include "host/config/config.h"
#include "spool/file.h"

namespace hitless::cli {

// Writes what spools hold to a file that stays the caller's.
class SpoolExporter {
 public:
  virtual ~SpoolExporter() = default;
  virtual void Begin(const spool::Index& index) = 0;
  virtual void End() {}  // of that spool
  virtual void AddCheckpoint(const sctp::AssociationInfo& association, ByteView checkpoint) = 0;
  virtual void Add(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message) = 0;
  virtual void Add(const sctp::AssociationInfo& association, const mailbox::SpooledFragment& fragment) = 0;
  virtual void Add(const sctp::AssociationInfo& association, const sctp::Send& send) = 0;
};

std::unique_ptr<SpoolExporter> ExportAsJsonLines(FILE* file);
// The packets are made up around the messages, so that Wireshark can decode those.
std::unique_ptr<SpoolExporter> ExportAsPcap(FILE* file, const host::Config& config);

}  // namespace hitless::cli
