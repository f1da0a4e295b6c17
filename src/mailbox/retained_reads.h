#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>

#include "mailbox/retained_block.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// Copies of what one application's programs have lately read under `hitless exec`, as the primary works on them.
//
// A read may get no receipt, and a contract may be false, so the sidecar hands the pair a copy of each read before it
// consumes it. The copies of one *run* of a program are a ring, whose oldest that sidecar releases. When it ends in any
// way, those that its RingSize needs stay until the operator drops them, or `kKeptFor` has passed.
//
// Beyond three quarters of their room the oldest are a *surplus*, which the host moves to the machines' disks in
// parcels. If the room fills all the same, the runs give up what they do not need, and the sidecar is told to stop
// feeding its program.
//
// A proxy has one run for good, in which each copy names its reader. The copies that it *holds* are *spared* when their
// block leaves the state: they go into a block of a run that has ended, and so stay. A file cannot be sifted, so its
// blocks are *young*, and count neither as a surplus nor against the room, until any hold on them has begun.
//
// The blocks lie in a mailbox of their own, like the items of an AsideQueue and by the same facts. A send's number is
// its block's run and second. No two have the same context, since an AsideQueue counts by that.
class RetainedReads {
 public:
  static constexpr std::string_view kSuffix = "/retained/aside";
  static constexpr Duration kKeptFor = 72h;  // by one primary; the next begins anew

  struct Parcel {
    uint32_t run = 0;
    uint32_t last_second = 0;
    std::vector<Bytes> blocks;
  };
  enum class Disks { kNone, kOwn, kBoth };

  static bool IsMailboxOfOne(std::string_view name) { return name.ends_with(kSuffix); }
  static std::vector<std::string> ApplicationsIn(const Store& store);  // that have ever had reads retained

  RetainedReads(const Service& service, const std::string& application);

  void Change(InstanceId instance, const Retention& change);
  void Sweep(Instant now);  // Removes some of the blocks that are released, or too old.
  // The mailbox names its last owner for ever. That has ended if it stays away for longer than a takeover lasts.
  void NoteOwner(bool is_attached, bool is_proxy = false);
  bool may_have_ended() const { return (owner_ == Owner::kAway && RunAtWork() != 0) || awaits_holds(); }
  // The application's table, if a program under `hitless exec` has left it and no other has come. Otherwise null.
  const Table* TableLeftBehind() const {
    return owner_ == Owner::kEnded && stored().run != 0 ? service_.store.FindTable(application_) : nullptr;
  }
  uint32_t RunAtWork() const;  // or zero
  // The run by which the host knows the files of that one. When it changes, the earlier files stay.
  uint32_t RunOfFiles() const;
  static bool IsOfLastingBlocks(uint32_t run) { return run % 2 == 0; }
  // Whether files of lasting blocks may have copies that are held, and that the operator has not been shown.
  bool FilesMayHoldCopies() const;
  uint32_t released_before() const { return RunAtWork() == owners_run_.number ? owners_run_.released_before : 0; }

  // The tags of owners that have gone, and whose programs are not known to have ended. One that was only paused may
  // still act on what it has read.
  std::vector<uint32_t> PausedOwners() const;
  void NoteEnded(std::span<const uint32_t> owners);
  // An owner *has let go* if it has closed its connection, or has heard of its deposition. Its program dies with its
  // sidecar, and a deposed sidecar ends a program that holds any read.
  void WatchPausedOwners(Instant now, const std::function<bool(uint32_t owner)>& has_let_go);

  void set_room(size_t bytes) { room_ = bytes; }
  size_t bytes() const;
  bool is_full() const { return bytes() > room_ + young_bytes(); }
  bool HasSurplus() const;
  // The host says how the write of one parcel has gone before it takes the next. `id` is new in every term.
  Parcel TakeSurplus(uint64_t id);
  void OnSaved(Instant now, uint64_t id, Disks disks);
  // Returns the `id` of a parcel that has left the state though only one disk has it.
  std::optional<uint64_t> RemoveSaved(Instant now, bool has_mate);
  uint64_t moved() const { return stored().moved; }  // the parcels that have left this lineage's state
  // The host's note of the files that only one disk may have. It outlasts that disk.
  Bytes sole_files() const { return stored().sole_files; }
  void NoteSoleFiles(Bytes files);

  uint64_t lineage() const { return service_.lineage.number(); }
  DeliveryNumber last() const { return service_.store.PositionOf(mailbox_).last; }
  // Each of these takes a page of the blocks up to `through`, and moves `after` past it. The list also has
  // the copies that were spared since, whose blocks it would have missed.
  std::vector<Bytes> List(DeliveryNumber& after, DeliveryNumber through) const;
  void Drop(DeliveryNumber& after, DeliveryNumber through);  // but none that is or may be in use

 private:
  enum class Owner { kAttached, kAway, kEnded };
  // The mailbox's checkpoint, so that a new primary knows it.
  struct Stored {
    uint64_t moved = 0;
    uint32_t owner = 0;  // the tag of the last that has named its run
    uint32_t run = 0;
    Bytes sole_files;
    std::vector<uint32_t> paused;  // before `owner`
    bool has_owner_ended = false;
    uint32_t generation = 0;  // of the files of `run`

    static void Fields(auto& self, auto&& visit) {
      visit(self.moved, Appended(self.owner), Appended(self.run), Appended(self.sole_files), Appended(self.paused),
            Appended(self.has_owner_ended), Appended(self.generation));
    }
  };
  struct Run {
    uint32_t number = 0;
    uint32_t released_before = 0;  // a second
    DeliveryNumber swept_through;
    uint32_t second = 0;                        // the latest
    absl::flat_hash_map<uint64_t, Hold> holds;  // by reader
    std::optional<uint32_t> young_from;         // a second, if it has holds at all
    std::map<uint32_t, size_t> young_bytes;     // by second
  };
  struct Reach {
    RingSize ring;
    uint32_t last_second = 0;
    DeliveryNumber last_block;
  };
  struct Leaving {
    uint64_t id = 0;
    std::vector<DeliveryNumber> numbers;
    size_t bytes = 0;
    Disks disks = Disks::kNone;
    Instant saved_at;
    bool is_of_ring = false;
  };
  // At that time, the programs of the blocks up to `last` had ended, but for one run's.
  struct Note {
    Instant at;
    DeliveryNumber last;
    uint32_t run_at_work = 0;
  };

  Stored stored() const;
  uint32_t OwnersTag() const;
  size_t young_bytes() const;
  bool IsYoung(const sctp::Send& block) const;
  // A new primary does not know which copies a proxy holds until that has spoken, as it does at once.
  bool awaits_holds() const { return !has_heard_owner_ && stored().run != 0 && (owner_ == Owner::kAway || is_proxy_); }
  void Add(RequestNumber run_and_second, ByteView block, bool is_lasting);
  void AddLasting(ByteView block);
  // Call it before those blocks are removed.
  void Spare(std::span<const DeliveryNumber> numbers);
  void Remove(std::vector<DeliveryNumber> numbers, std::optional<Stored> stored = std::nullopt);
  // Visits a page of the blocks after `after`, and moves that past each for which `visit` returns true.
  void Walk(DeliveryNumber& after, auto&& visit) const;
  void SweepReleased();
  void SweepUnneeded();
  void SweepOld(Instant now);

  Service service_;
  std::string application_;
  std::string mailbox_;
  Owner owner_ = Owner::kAway;
  bool is_proxy_ = false;  // that is attached
  bool has_heard_owner_ = false;
  Instant away_since_ = kNever;
  Run owners_run_;
  std::map<uint32_t, Reach> reaches_;  // of the runs that this primary has heard
  DeliveryNumber unneeded_swept_through_;
  std::map<uint32_t, Instant> let_go_since_;  // of the paused owners
  std::deque<Note> notes_;
  size_t room_ = SIZE_MAX;
  std::deque<Leaving> leaving_;
};

}  // namespace hitless::mailbox
