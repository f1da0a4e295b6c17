#pragma once

#include <map>
#include <memory>

#include "mailbox/connection.h"

namespace hitless::mailbox {

using Connections = std::map<ConnectionId, std::unique_ptr<Connection>>;

// The owner of that application's mailbox, or the worker that has that association.
inline Connection* FindAttached(const Connections& connections, std::string_view application,
                                AssociationId association = {}) {
  for (const auto& [id, each] : connections) {
    if (each->attachment && each->attachment->share().Has(association) && each->application == application)
      return each.get();
  }
  return nullptr;
}

Bytes EncodeFrame(const auto& frame) {
  Bytes bytes;
  AppendRecord(bytes, frame);
  return bytes;
}

}  // namespace hitless::mailbox
