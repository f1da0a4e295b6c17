/* The C interface of the Hitless client library. hitless/types.h and hitless/client.h say what each name means, and
 * docs/applications/writing-an-application.md is the guide.
 *
 * It is stable: no function or constant changes, hitless_options, hitless_event, hitless_error and hitless_figures grow
 * only at their ends, and the other structures do not grow at all. Timeouts are in milliseconds, and a negative one is
 * for ever. */
#ifndef HITLESS_HITLESS_H
#define HITLESS_HITLESS_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct hitless_client hitless_client;

typedef enum {
  HITLESS_OK = 0,
  HITLESS_QUEUE_FULL = 1,
  HITLESS_NO_ASSOCIATION = 2,
  HITLESS_INVALID = 3,
  HITLESS_NOT_OWNER = 4,
  HITLESS_TIMED_OUT = 5,
  HITLESS_STATE_LOST = 6,
  HITLESS_NO_SPOOL = 7,
  HITLESS_END_OF_SPOOL = 8,
  HITLESS_SPOOL_DAMAGED = 9,
  HITLESS_TABLE_FULL = 10,
} hitless_status;

typedef enum {
  HITLESS_NO_MISTAKE = 0,
  HITLESS_NO_SUCH_STREAM = 1,
  HITLESS_EMPTY_MESSAGE = 2,
  HITLESS_MESSAGE_TOO_LARGE = 3,
  HITLESS_CHECKPOINT_TOO_LARGE = 4,
  HITLESS_COMMIT_TOO_LARGE = 5,
  HITLESS_NOT_PER_ASSOCIATION = 6,
  HITLESS_BAD_ADDRESS = 7,
  HITLESS_BAD_PORT = 8,
  HITLESS_NO_CONTEXT = 9,
  HITLESS_NO_SUCH_TICKET = 10,
  HITLESS_BAD_ENTRY = 11,
  HITLESS_GATEWAY_TOO_OLD = 12,
} hitless_mistake;

/* A later library may add types. Pass over an event whose type you do not know. */
typedef enum {
  HITLESS_MESSAGE = 0,
  HITLESS_UP = 1,
  HITLESS_DOWN = 2,
  HITLESS_SEND_FAILED = 3,
  HITLESS_RESUMED = 4,
  HITLESS_DEPOSED = 5,
  HITLESS_LOST = 6,
  HITLESS_SPOOLED = 7,
  HITLESS_ACCEPTED = 8,
  HITLESS_WRITABLE = 9,
  HITLESS_REFUSED = 10,
  HITLESS_ANSWERED = 11,
  HITLESS_PATH_CHANGED = 12,
  HITLESS_REACHABILITY = 13,
  HITLESS_WAL_RESUMED = 14,
  HITLESS_TABLE_CHANGED = 15,
  HITLESS_SPOOL_WAITS = 16,
} hitless_event_type;

typedef enum {
  HITLESS_SHUTDOWN = 0,
  HITLESS_PEER_ABORTED = 1,
  HITLESS_PEER_RESTARTED = 2,
  HITLESS_PEER_UNREACHABLE = 3,
  HITLESS_PROTOCOL_VIOLATION = 4,
  HITLESS_APPLICATION_ABORTED = 5,
  HITLESS_GATEWAY_FAILED = 6,
  HITLESS_OPERATOR_ABORTED = 7,
} hitless_close_reason;

typedef enum {
  HITLESS_ANSWER_DONE = 0,
  HITLESS_ANSWER_NOT_PERMITTED = 1,
  HITLESS_ANSWER_IN_USE = 2,
  HITLESS_ANSWER_NO_ROOM = 3,
  HITLESS_ANSWER_REFUSED = 4,
  HITLESS_ANSWER_UNREACHABLE = 5,
  HITLESS_ANSWER_CANCELLED = 6,
} hitless_answer;

/* hitless_options.flags. Options in hitless/types.h says what each gains, why it is off and when to turn it on. */
enum {
  HITLESS_MANUAL_COMMIT = 1,
  HITLESS_REPORT_ACCEPTANCE = 2,
  HITLESS_PER_ASSOCIATION = 4,
  HITLESS_WORKER = 8,
};

/* hitless_event.flags */
enum {
  HITLESS_MAYBE_SEEN = 1,
  HITLESS_LATE = 2,                   /* SPOOLED */
  HITLESS_NEVER_SENT = 4,             /* SEND_FAILED; without it the outcome is unknown */
  HITLESS_INBOUND_MAY_BE_MISSING = 8, /* DOWN */
  HITLESS_SENDS_MAY_BE_MISSING = 16,  /* DOWN */
  HITLESS_FRESH = 32,                 /* RESUMED */
  HITLESS_EXACT = 64,                 /* SPOOLED */
  HITLESS_DAMAGED = 128,              /* SPOOLED */
  HITLESS_PATH_UP = 256,              /* PATH_CHANGED */
  HITLESS_REACHABLE = 512,            /* REACHABILITY */
  HITLESS_UNCONFIRMED = 1024,         /* DOWN */
};

/* Zero and NULL stand for the defaults. */
typedef struct {
  size_t size; /* sizeof(hitless_options) */
  const char* application;
  const char* const* endpoints;
  size_t endpoint_count;
  const char* key_file;
  const char* certificate_file;
  const char* private_key_file;
  const char* authority_file;
  size_t receive_buffer;
  uint32_t silence_timeout_ms;
  uint32_t flags;
  const char* pair;
} hitless_options;

typedef struct {
  uint64_t association;
  uint64_t context;
  const void* payload;
  size_t size;
  uint32_t payload_protocol;
  uint16_t stream;
  uint16_t unordered;
} hitless_message;

typedef struct {
  uint64_t association;
  uint64_t restart_of;
  const char* peer_addresses; /* separated by spaces */
  uint16_t peer_port;
  uint16_t local_port;
  uint16_t inbound_streams;
  uint16_t outbound_streams;
} hitless_association;

typedef struct {
  uint64_t lineage;
  uint32_t local_tag;
  uint32_t peer_tag;
  uint64_t tsn;
} hitless_name;

/* Zero leaves the peer group's value. */
typedef struct {
  uint16_t outbound_streams;
  uint16_t inbound_streams;
  uint16_t path_max_retransmissions;
  uint16_t association_max_retransmissions;
  uint16_t init_max_retransmissions;
  uint32_t rto_initial_ms;
  uint32_t rto_min_ms;
  uint32_t rto_max_ms;
  uint32_t heartbeat_interval_ms;
} hitless_tuning;

typedef struct {
  uint64_t association;
  uint64_t through;
  const void* checkpoint; /* NULL keeps the last one */
  size_t checkpoint_size;
} hitless_progress;

typedef struct {
  uint64_t association;
  const void* key;
  size_t key_size;
  const void* value; /* NULL for a deletion */
  size_t value_size;
} hitless_entry;

/* Entries, packed one after the other. */
typedef struct {
  const void* packed;
  size_t size; /* in bytes */
} hitless_entries;

/* Fields that do not concern the type are zero. */
typedef struct {
  hitless_event_type type;
  uint32_t flags;
  uint64_t association;                    /* MESSAGE, UP, DOWN, SEND_FAILED, WRITABLE, PATH_CHANGED */
  hitless_message message;                 /* MESSAGE, SEND_FAILED */
  const hitless_association* associations; /* RESUMED; one for UP */
  size_t association_count;
  const void* checkpoint; /* RESUMED, SPOOLED */
  size_t checkpoint_size;
  uint64_t ticket;                    /* ACCEPTED */
  const char* endpoint;               /* REFUSED */
  const char* refusal;                /* REFUSED, REACHABILITY, SPOOL_WAITS */
  hitless_close_reason reason;        /* DOWN */
  hitless_name name;                  /* MESSAGE; only the lineage for SPOOLED */
  uint64_t spooled_messages;          /* SPOOLED */
  uint64_t spooled_sends;             /* SPOOLED */
  hitless_answer answer;              /* ANSWERED */
  const uint64_t* contexts;           /* one for ANSWERED, and one for each of `associations` */
  const char* const* local_addresses; /* one list, separated by spaces, for each of `associations` */
  const char* peer_address;           /* PATH_CHANGED */
  const void* abort_information;      /* DOWN */
  size_t abort_information_size;
  uint16_t abort_cause; /* DOWN */
  uint64_t sequence;
  const hitless_progress* progress;         /* RESUMED: the checkpoint of each of `associations` */
  uint64_t generation;                      /* RESUMED; WAL_RESUMED: its number */
  uint32_t workers;                         /* RESUMED */
  const char* const* unreachable_addresses; /* RESUMED: one list, separated by spaces, for each of `associations` */
  uint64_t first_ticket;                    /* ACCEPTED */
  uint64_t send_name;                       /* SEND_FAILED */
  hitless_entries entries;                  /* RESUMED, TABLE_CHANGED */
  uint32_t worker;                          /* RESUMED */
} hitless_event;

typedef struct {
  const char* reason;      /* in words; never NULL */
  hitless_mistake mistake; /* with HITLESS_INVALID */
  ptrdiff_t send;          /* of a commit: the index of the first send that is at fault, or -1 */
  uint32_t stalled_ms;     /* with HITLESS_QUEUE_FULL: for how long that queue's peer has taken next to nothing */
} hitless_error;

typedef struct {
  const char* peer_address;
  uint64_t round_trip_us;
  uint64_t rto_us;
  uint32_t congestion_window;
  uint32_t mtu;
  uint8_t primary;
  uint8_t confirmed;
  uint8_t up;
} hitless_path;

typedef struct {
  uint32_t peer_window;
  uint32_t unacknowledged_chunks;
  uint64_t queued_bytes;
  uint64_t unread_bytes;
  uint32_t fragment_size;
  const hitless_path* paths;
  size_t path_count;
} hitless_figures;

/* Returns NULL, and writes the reason to `error`, if the options are wrong. */
hitless_client* hitless_open(const hitless_options* options, char* error, size_t error_size);
void hitless_close(hitless_client* client);

/* Receives at most `limit` events, and returns how many. They, and all that they point to, last until the next call. */
size_t hitless_receive(hitless_client* client, size_t limit, int timeout_ms);
/* They lie at equal distances, which a later library may make larger than your sizeof. */
const hitless_event* hitless_event_at(const hitless_client* client, size_t index);
int hitless_descriptor(const hitless_client* client);

/* `ticket` may be NULL. A NULL `checkpoint` keeps the last one. */
hitless_status hitless_send(hitless_client* client, const hitless_message* message, int timeout_ms, uint64_t* ticket);
hitless_status hitless_commit(hitless_client* client, const hitless_message* sends, size_t send_count,
                              const void* checkpoint, size_t checkpoint_size, int timeout_ms, uint64_t* ticket);
/* After HITLESS_QUEUE_FULL on this thread: whose queue that is, or zero for the library's own. */
uint64_t hitless_full_association(void);
/* Why this thread's last call that returns a status did not give HITLESS_OK. It lasts until the next such call. */
const hitless_error* hitless_last_error(void);
hitless_status hitless_commit_progress(hitless_client* client, const hitless_progress* progress, size_t progress_count,
                                       const hitless_message* sends, size_t send_count, const void* checkpoint,
                                       size_t checkpoint_size, int timeout_ms, uint64_t* ticket);
/* The same two commits, with changes of the table. */
hitless_status hitless_commit_changes(hitless_client* client, const hitless_message* sends, size_t send_count,
                                      const void* checkpoint, size_t checkpoint_size, hitless_entries changes,
                                      int timeout_ms, uint64_t* ticket);
hitless_status hitless_commit_progress_changes(hitless_client* client, const hitless_progress* progress,
                                               size_t progress_count, const hitless_message* sends, size_t send_count,
                                               const void* checkpoint, size_t checkpoint_size, hitless_entries changes,
                                               int timeout_ms, uint64_t* ticket);
/* Counts the RESUMED events so far. These three give HITLESS_NOT_OWNER once that differs from `ownership`. */
uint64_t hitless_ownership(hitless_client* client);
hitless_status hitless_send_within(hitless_client* client, uint64_t ownership, const hitless_message* message,
                                   int timeout_ms, uint64_t* ticket);
hitless_status hitless_commit_within(hitless_client* client, uint64_t ownership, const hitless_message* sends,
                                     size_t send_count, const void* checkpoint, size_t checkpoint_size,
                                     hitless_entries changes, int timeout_ms, uint64_t* ticket);
hitless_status hitless_commit_progress_within(hitless_client* client, uint64_t ownership,
                                              const hitless_progress* progress, size_t progress_count,
                                              const hitless_message* sends, size_t send_count, const void* checkpoint,
                                              size_t checkpoint_size, hitless_entries changes, int timeout_ms,
                                              uint64_t* ticket);
/* Returns the entry's packed size. It writes the entry only if that is no more than `room`. */
size_t hitless_pack_entry(void* to, size_t room, const hitless_entry* entry);
/* Takes the first entry off `entries`, and returns zero if there is none. */
int hitless_take_entry(hitless_entries* entries, hitless_entry* entry);
hitless_status hitless_shutdown(hitless_client* client, uint64_t association, uint64_t* ticket);
hitless_status hitless_abort(hitless_client* client, uint64_t association, uint64_t* ticket);
/* `tuning` may be NULL. `addresses` are separated by spaces. */
hitless_status hitless_listen(hitless_client* client, uint16_t port, uint64_t context, const hitless_tuning* tuning,
                              uint64_t* ticket);
hitless_status hitless_stop_listening(hitless_client* client, uint16_t port, uint64_t* ticket);
hitless_status hitless_connect(hitless_client* client, const char* addresses, uint16_t port, uint64_t context,
                               uint16_t local_port, const hitless_tuning* tuning, uint64_t* ticket);
hitless_status hitless_hold_dial(hitless_client* client, const char* address, uint16_t port, int held, uint64_t context,
                                 uint64_t* ticket);
/* The figures last until this thread's next such call. */
hitless_status hitless_inspect(hitless_client* client, uint64_t association, int timeout_ms,
                               const hitless_figures** figures);
hitless_status hitless_await_acceptance(hitless_client* client, uint64_t ticket, int timeout_ms);
hitless_status hitless_mark(hitless_client* client, int timeout_ms, uint64_t* ticket);
/* Consumes nothing. Commit the last batch first, if all of it is dealt with. */
hitless_status hitless_finish(hitless_client* client, int timeout_ms);

/* Reads at most `limit` events of the spool, for hitless_event_at, and writes how many to `count`. They take the place
 * of those that hitless_receive has returned, so one thread at a time may make either call and use its events. */
hitless_status hitless_read_spool(hitless_client* client, size_t limit, int timeout_ms, size_t* count);
hitless_status hitless_release_spool(hitless_client* client, int timeout_ms);

const char* hitless_describe(hitless_status status);

#ifdef __cplusplus
}
#endif

#endif
