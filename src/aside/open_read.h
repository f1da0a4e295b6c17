#pragma once

#include <optional>

#include "aside/store.h"
#include "mailbox/table_entry.h"

// How `hitless exec` keeps a read that has no receipt yet in its application's table. A successor decides what becomes
// of it. Until one runs, the export must.
namespace hitless::aside {

inline constexpr uint8_t kOpenReadTag = 'R';  // The entry's key is this, and a number of 64 bits.
// Its peer has given an older request up: this is RFC 3539's watchdog, and about RFC 3261's Timer F.
inline constexpr int64_t kGivenAgainWithinS = 30;

// The entry's value. exec/sidecar/open_reads.h says what each field means.
void FieldsOfOpenRead(auto& read, auto&& visit) {
  auto& message = read.message;
  visit(message.name.lineage, message.name.local_tag, message.name.peer_tag, message.name.tsn, message.stream,
        message.payload_protocol, message.unordered, message.payload, read.peer_address, read.peer_port,
        read.local_port, read.time, read.may_repeat, read.is_diameter, read.deaths, read.request, Appended(read.ssn));
}

// Nothing unless it is an open read that a successor would set aside at that time, in seconds since 1970.
std::optional<Item> DoubtIn(const mailbox::TableEntry& entry, int64_t now);

}  // namespace hitless::aside
