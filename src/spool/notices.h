#pragma once

#include "spool/disposal.h"

namespace hitless::spool {

// A *notice* tells an application that something is missing from a lineage's spools. It is a spool that is empty and
// damaged, and is copied, read and released like any other. Every machine and every process makes the same one.
SpoolId IdOfNotice(const std::string& application, const Lineage& lineage);
inline bool IsNotice(const Label& label) { return label.id == IdOfNotice(label.application, label.lineage); }
void GiveNotice(Collection& collection, const std::string& application, const Lineage& lineage);
// Whether the seal names that spool. It need not name a notice, since damage may come later.
bool IsPartOf(const mailbox::Seal& seal, const Label& label);

// No lineage begins with epoch zero.
inline bool IsOfNoLineage(const Lineage& lineage) { return lineage.first_epoch == Epoch{}; }

// A spool of which nothing can be read does not say whose it was. Unless a seal does, every application gets a notice
// of it, of a lineage that never was.
//
// The file itself stays for the operator, since the disk may yet give it up.
class Notices {
 public:
  Notices(Collection& collection, Disposal& disposal) : collection_(collection), disposal_(disposal) {}

  void Give(const std::set<std::string>& applications);
  // Of those whose spools have turned up after all.
  void Withdraw();

 private:
  bool IsAccountedFor(SpoolId id) const;

  Collection& collection_;
  Disposal& disposal_;
  std::set<SpoolId> given_;  // by this process. The log knows those that were released.
};

}  // namespace hitless::spool
