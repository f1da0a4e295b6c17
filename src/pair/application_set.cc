#include "pair/application_set.h"

#include <algorithm>

#include "base/codec.h"

namespace hitless::pair {
namespace {

uint64_t FilterOf(const std::string& application) {
  const uint32_t hash = Crc32c(AsBytes(application));
  return uint64_t{1} << hash % 32 | uint64_t{1} << (32 + hash / 32 % 32);
}

}  // namespace

Roster::Roster(const std::set<std::string>& names)
    : names_(names.begin(), names.end()), is_complete_(names.size() <= kMostApplications) {
  if (!is_complete_) names_.resize(kMostApplications);
  for (const std::string& name : names_) filter_ |= FilterOf(name);
  Bytes encoded;
  Encoder{encoded}(names_);
  digest_ = std::max<uint64_t>(Crc64(encoded), 1);
}

HeardApplications Roster::Tell(const std::set<std::string>& heard) const {
  HeardApplications told{.roster = digest_};
  told.listed.resize((names_.size() + 7) / 8);
  for (const std::string& name : heard) {
    told.filter |= FilterOf(name);
    const auto place = static_cast<size_t>(std::ranges::lower_bound(names_, name) - names_.begin());
    if (place < names_.size() && names_[place] == name) told.listed[place / 8] |= 1 << place % 8;
  }
  return told;
}

ApplicationSet Roster::Read(const HeardApplications& told, bool is_shared) const {
  if (!is_shared) return told.filter;
  ApplicationSet heard = told.filter & ~filter_;
  for (size_t place = 0; place < std::min(names_.size(), 8 * told.listed.size()); ++place)
    heard[kFilterBits + place] = (told.listed[place / 8] >> place % 8 & 1) != 0;
  return heard;
}

}  // namespace hitless::pair
