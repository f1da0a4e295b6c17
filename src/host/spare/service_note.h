#pragma once

#include <set>

#include "host/spare/repertoire.h"

namespace hitless::host {

// The side that this machine last served, on its disk. A gateway for that side is the first thing to run after a
// restart: if the side has changed hands meanwhile, that gateway spools the copy that its predecessor left.
//
// Without a note, a machine begins with its own side. The record overrules the note.
std::optional<pair::Spare::Place> ReadServiceNote(const Repertoire& repertoire);
// The name under which it holds that side. Its address may have changed since, and version 2 had none in the name.
pair::MachineName ReadNotedName(const Repertoire& repertoire);
absl::Status WriteServiceNote(const Repertoire& repertoire, std::optional<pair::Spare::Place> place);
// A side of a pair whose WAL this machine has, whatever the note says, in a folder that is not among `visited`.
std::optional<pair::Spare::Place> FindSideWithWal(const Repertoire& repertoire,
                                                  const std::set<std::filesystem::path>& visited);
// While it looks for a side, the note has the last claim that it may have sent.
std::optional<pair::Spare::Claim> ReadClaimNote(const Repertoire& repertoire);
absl::Status WriteClaimNote(const Repertoire& repertoire, const pair::Spare::Claim& claim);

}  // namespace hitless::host
