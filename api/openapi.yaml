openapi: 3.0.3
info:
  title: lockcell HTTP API
  version: "1"
  description: |
    Every replica serves this API. docs/reference/http-api.md explains it with examples.

    An unknown, repeated or empty parameter and an unknown or repeated JSON field are errors. A cell that
    uses TLS requires a client certificate on every route except /readyz and /livez.

    A response from the state machine has the header Lockcell-Revision, the revision that the request
    produced or observed. The stored result of an earlier copy of a request also has Lockcell-Deduplicated.
    Every response of the primary has "Lockcell-Primary: true".
    A member that is much slower than its peers sends "Lockcell-Shedding: true" to the clients that should leave it.
    A request with the header Lockcell-Cell-Id gets 503 from a replica of any other cell, with that cell's ID in the same header.
servers:
  - url: http://127.0.0.1:7501
    description: The first replica of `lockcell dev`

paths:
  /v1/files/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
      - name: If-Match
        in: header
        description: The ETag that the file must have, or * if it must exist.
        schema: { type: string }
      - name: If-None-Match
        in: header
        description: On a mutation, * if the file must be absent. On a read, a cached ETag.
        schema: { type: string }
    get:
      operationId: getFile
      summary: Read a file
      parameters:
        - $ref: "#/components/parameters/At"
      responses:
        "200":
          description: The content.
          headers:
            ETag: { $ref: "#/components/headers/ETag" }
          content:
            application/octet-stream:
              schema: { type: string, format: binary }
        "304":
          description: The file has the ETag in If-None-Match.
          headers:
            ETag: { $ref: "#/components/headers/ETag" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    put:
      operationId: putFile
      summary: Create or overwrite a file
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/FenceLock"
        - $ref: "#/components/parameters/FenceSequencer"
        - name: Lockcell-Ephemeral-Session-Secret
          in: header
          description: The secret of ephemeral_session_id, if it is not Lockcell-Session-Secret.
          schema: { $ref: "#/components/schemas/Secret" }
        - name: ephemeral_session_id
          in: query
          description: The session whose end deletes the file.
          schema: { $ref: "#/components/schemas/Uint64" }
      requestBody:
        content:
          application/octet-stream:
            schema: { type: string, format: binary, maxLength: 262144 }
      responses:
        "200":
          description: The file was written.
          headers:
            ETag: { $ref: "#/components/headers/ETag" }
          content:
            application/json:
              schema: { $ref: "#/components/schemas/FileChange" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteFile
      summary: Delete a file
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/FenceLock"
        - $ref: "#/components/parameters/FenceSequencer"
      responses:
        "200":
          description: The file was deleted.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/FileChange" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/directories/{path}:
    get:
      operationId: listDirectory
      summary: List one page of a directory
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/At"
        - name: recursive
          in: query
          description: List every file below the directory, named by its relative path.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: One page. A directory without files is empty, not absent.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Directory" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/reads:
    post:
      operationId: getFiles
      summary: Read several files at one revision
      description: Fails with too_large if the files have more than 2 MiB of content.
      parameters:
        - $ref: "#/components/parameters/At"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [paths]
              properties:
                paths: { type: array, minItems: 1, maxItems: 128, items: { type: string } }
      responses:
        "200":
          description: One entry for each path, in order.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/FileList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/trees/{path}:
    get:
      operationId: readTree
      summary: Read the next update of a copy of the file at the path and of all files below it
      parameters:
        - $ref: "#/components/parameters/Path"
        - name: cursor
          in: query
          description: The cursor of the previous update for this path. Absent if the client has no copy.
          schema: { type: string }
      responses:
        "200":
          description: One update. It has no files if nothing has changed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TreeUpdate" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/watch/{path}:
    get:
      operationId: watchPath
      summary: Stream the changes of files or locks
      parameters:
        - $ref: "#/components/parameters/Path"
        - name: after_revision
          in: query
          description: Report the changes after this revision. Absent or 0 selects the current revision.
          schema: { $ref: "#/components/schemas/Uint64" }
        - name: recursive
          in: query
          description: Include everything below the path.
          schema: { type: boolean, default: false }
        - name: locks
          in: query
          description: Report lock events instead of file events.
          schema: { type: boolean, default: false }
        - name: Last-Event-ID
          in: header
          description: The last event ID of an interrupted stream. It overrides after_revision.
          schema: { $ref: "#/components/schemas/Uint64" }
      responses:
        "200":
          description: |
            Server-sent events. Each data field is an Event. An id field follows only a whole revision. A
            stream that fails ends with an event named error, whose data also has the fields of an Error.
          content:
            text/event-stream:
              schema: { type: string }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/transactions:
    post:
      operationId: commitTransaction
      summary: Apply several operations at one revision, if all conditions hold
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Transaction" }
      responses:
        "200":
          description: All operations were applied.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TransactionResult" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/versions/{path}:
    get:
      operationId: listVersions
      summary: List one page of the retained versions, newest first
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/Recursive"
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page, which may be short or empty even if more follow.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/VersionList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: purgeHistory
      summary: Delete the retained changes, and keep the current contents
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/Recursive"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      responses:
        "200":
          description: The history was purged.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/changes/{path}:
    get:
      operationId: listChanges
      summary: List one page of the files whose contents differ between two points
      description: |
        A later page needs the from_revision and the to_revision of the first as its points.
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/Recursive"
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page, which may be short or empty even if more follow.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ChangeList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/diffs/{path}:
    get:
      operationId: getDifference
      summary: Compare the contents of one file at two points
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
      responses:
        "200":
          description: The difference.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Difference" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/reverts/{path}:
    post:
      operationId: revertFiles
      summary: Write the contents at a point as new versions, and delete the files that were absent then
      description: |
        Up to 128 changes with up to 1 MiB have one revision. A concurrent change fails the revert with revision_mismatch.
        A larger revert uses several transactions, and any failure after the first is outcome_unknown.
        
        The cell stores no result. With if_unchanged_after and a revision in `to`, a second copy can only complete the
        first. Its failure does not show that the first had no effect.
      parameters:
        - $ref: "#/components/parameters/Path"
        - name: to
          in: query
          required: true
          description: The point whose contents are restored.
          schema: { $ref: "#/components/schemas/Point" }
        - $ref: "#/components/parameters/Recursive"
        - name: dry_run
          in: query
          description: Report the changes and make none.
          schema: { type: boolean, default: false }
        - name: atomic
          in: query
          description: Fail with too_large if the changes need several transactions.
          schema: { type: boolean, default: false }
        - name: if_unchanged_after
          in: query
          description: Fail if a file has changed after this revision, except by a copy of this revert.
          schema: { $ref: "#/components/schemas/Uint64" }
        - $ref: "#/components/parameters/FenceLock"
        - $ref: "#/components/parameters/FenceSequencer"
      responses:
        "200":
          description: The files had their old contents again at `revision`.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Reversion" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/retentions:
    get:
      operationId: listRetentions
      summary: List the budgets of the history and their usage
      responses:
        "200":
          description: The default, and then the subtrees in order of path.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RetentionList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/retentions/{path}:
    patch:
      operationId: setRetention
      summary: Give the later changes of a subtree their own budget, or change the default with the path /
      description: |
        An omitted limit keeps its value or takes the default. 0 keeps no history.
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              properties:
                duration_seconds: { type: integer, minimum: 0 }
                max_bytes: { type: integer, minimum: 0 }
      responses:
        "200":
          description: The budget was changed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeRetention
      summary: Return a subtree to the default budget
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      responses:
        "200":
          description: The budget was removed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/administrative-history:
    get:
      operationId: listAdministrativeChanges
      summary: List one page of the changes of access rules, quotas, groups, members and the history, newest first
      parameters:
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/AdministrativeChangeList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/sessions:
    get:
      operationId: listSessions
      summary: List one page of sessions
      parameters:
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page, which may be short or empty even if more follow.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SessionList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    post:
      operationId: createSession
      summary: Create a session
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: false
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NewSession" }
      responses:
        "200":
          description: The session.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SessionLease" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/sessions/{session_id}:
    parameters:
      - $ref: "#/components/parameters/SessionId"
    get:
      operationId: getSession
      summary: Describe a session
      responses:
        "200":
          description: The session, with the first page of each list of paths.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Session" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: closeSession
      summary: End a session, release its locks and delete its ephemeral files
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      responses:
        "200":
          description: The session has ended.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/sessions/{session_id}/renew:
    post:
      operationId: renewSession
      summary: Extend the lease of a session
      description: A renewal is never deduplicated. A request ID is ignored.
      parameters:
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/SessionId"
      responses:
        "200":
          description: The new lease.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SessionLease" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/renewals:
    post:
      operationId: renewSessions
      summary: Extend the leases of several sessions that share a secret
      parameters:
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Renewal" }
      responses:
        "200":
          description: Every session that is not in ended_session_ids was renewed.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RenewalResult" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/locks/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    get:
      operationId: getLock
      summary: Read the holders and waiters of a lock, or check a sequencer
      parameters:
        - name: sequencer
          in: query
          description: Fail with stale_sequencer unless this grant is current.
          schema: { $ref: "#/components/schemas/Uint64" }
      responses:
        "200":
          description: The lock. It has no holders if it is free.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Lock" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    post:
      operationId: acquireLock
      summary: Acquire a lock
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Acquire" }
      responses:
        "200":
          description: The lock was granted.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Grant" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: releaseLock
      summary: Release a grant
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - { name: session_id, in: query, required: true, schema: { $ref: "#/components/schemas/Uint64" } }
        - { name: sequencer, in: query, required: true, schema: { $ref: "#/components/schemas/Uint64" } }
      responses:
        "200":
          description: The grant was released.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/lock-queue/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    post:
      operationId: joinLockQueue
      summary: Acquire a lock, or join its queue without waiting
      description: The session keeps its position until it is granted the lock, leaves the queue or ends.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/JoinQueue" }
      responses:
        "200":
          description: The lock was granted.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Grant" }
        "204":
          description: The session is in the queue.
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    get:
      operationId: pollLockQueue
      summary: Wait for the grant of a session that has joined the queue
      description: A read that can be repeated on any replica. It fails with cancelled if the session is neither holder nor waiter.
      parameters:
        - { name: session_id, in: query, required: true, schema: { $ref: "#/components/schemas/Uint64" } }
        - { name: wait_ms, in: query, schema: { type: integer, minimum: 1, maximum: 25000, default: 5000 } }
      responses:
        "200":
          description: The session holds the lock.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Grant" }
        "204":
          description: The replica saw no grant within wait_ms. Poll again.
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: leaveLockQueue
      summary: Leave the queue of a lock
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - { name: session_id, in: query, required: true, schema: { $ref: "#/components/schemas/Uint64" } }
        - name: acquire_number
          in: query
          description: |
            The request number of an acquire in this session. Only the claim of that request is affected. If
            that request has not been executed, it never will be.
          schema: { $ref: "#/components/schemas/Uint64" }
        - name: release
          in: query
          description: Release a grant instead of returning it. Requires acquire_number.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The lock was granted first, and the session still holds it.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Grant" }
        "204":
          description: The claim was removed, or did not exist.
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/lock-list/{path}:
    get:
      operationId: listLocks
      summary: List one page of the held and awaited locks at and below a path
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/LockList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/lock-history/{path}:
    get:
      operationId: getLockHistory
      summary: List one page of the retained grants and releases of a lock
      parameters:
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page, newest first.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/LockHistory" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/group-list/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    get:
      operationId: listGroups
      summary: List one page of the shard groups at and below a path
      parameters:
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/GroupList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/groups/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    get:
      operationId: getGroup
      summary: Read a shard group with one page of its workers
      parameters:
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/GroupPage" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    post:
      operationId: createGroup
      summary: Create a shard group
      description: Requires shard_count. It fails with failed_precondition if the group exists.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/GroupSettings" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    patch:
      operationId: configureGroup
      summary: Change the shard count or other settings of a group
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/GroupSettings" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteGroup
      summary: Delete a shard group
      description: It fails with failed_precondition while the group has a worker.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/group-cordons/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    put:
      operationId: cordonWorker
      summary: Move every shard away from the present and future workers with a name or a label
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/CordonedName"
        - $ref: "#/components/parameters/CordonedLabel"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: uncordonWorker
      summary: Remove a cordon
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/CordonedName"
        - $ref: "#/components/parameters/CordonedLabel"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/group-pins/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    put:
      operationId: pinShard
      summary: Assign a shard to the worker with a name
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/ShardIndex"
        - $ref: "#/components/parameters/WorkerName"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: unpinShard
      summary: Remove a pin
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/ShardIndex"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/disabled-shards/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    put:
      operationId: disableShard
      summary: Leave a shard without an owner
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/ShardIndex"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: enableShard
      summary: Assign a disabled shard again
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/ShardIndex"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/shard-costs/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    patch:
      operationId: setShardCosts
      summary: Set the costs of shards
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ShardCosts" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/group-workers/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    post:
      operationId: joinGroup
      summary: Make a session a worker of a group
      description: The worker then watches the lock events of PATH/workers/SESSION_ID after the returned revision.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/JoinGroup" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    get:
      operationId: getWorkerShards
      summary: Read all shards of a worker
      description: It fails with not_found if the session is not a worker of the group.
      parameters:
        - $ref: "#/components/parameters/WorkerSessionId"
      responses:
        "200":
          description: The shards at one revision.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/WorkerShards" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    delete:
      operationId: leaveGroup
      summary: Revoke all shards of a worker
      description: The membership ends when the worker has released them.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
        - $ref: "#/components/parameters/WorkerSessionId"
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/shards/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    get:
      operationId: listShards
      summary: List one page of the shards of a group
      parameters:
        - { name: filter, in: query, schema: { type: string, enum: [owned, all, unserved], default: owned } }
        - { name: first_index, in: query, schema: { $ref: "#/components/schemas/ShardIndex" } }
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page, in order of index.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ShardList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/shard-preparations/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    post:
      operationId: reportPreparations
      summary: Answer shard_prepare events. A preparation that has ended is skipped
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/PreparationReport" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/shard-releases/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    post:
      operationId: releaseShards
      summary: Release shards
      description: A grant that the session does not hold is skipped, so the request can be repeated.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ShardRelease" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/shard-failures/{path}:
    parameters:
      - $ref: "#/components/parameters/Path"
    post:
      operationId: reportShardFailure
      summary: Report that a worker cannot serve one of its shards
      description: The worker keeps the shard, and retries it, until another worker has prepared it.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ShardFailure" }
      responses:
        "200":
          description: The revision of the change.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Describe this replica
      responses:
        "200":
          description: The replica's own view, which needs no primary and may be out of date.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ReplicaStatus" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/health:
    get:
      operationId: getHealth
      summary: Diagnose the cell from the status of this replica and of the primary
      responses:
        "200":
          description: The diagnosis, also if the cell is unavailable.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Health" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/discovery:
    get:
      operationId: getDiscovery
      summary: Identify this replica and its cell, and list the addresses of the members
      responses:
        "200":
          description: The replica's own view.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, ready, members]
                properties:
                  name: { type: string }
                  cell_id: { $ref: "#/components/schemas/Hex64" }
                  alias_ids:
                    description: Other IDs of this cell.
                    type: array
                    items: { $ref: "#/components/schemas/Hex64" }
                  ancestor_ids:
                    description: The IDs of the cells from whose data this one was restored.
                    type: array
                    items: { $ref: "#/components/schemas/Hex64" }
                  promoted:
                    description: A promotion has formed the cell, so clients prefer it to each of its ancestors.
                    type: boolean
                  excludes_promotion:
                    description: The standby members cannot have been promoted, so a new client need not ask them.
                    type: boolean
                  ready: { type: boolean }
                  standby: { type: boolean } # a standby member, which reports no cell until its promotion
                  standby_addresses:
                    description: The HTTP addresses of the standby members, which a running client skips while any member serves.
                    type: array
                    items: { type: string }
                  members:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, gateway_only]
                      properties:
                        name: { type: string }
                        client_address: { type: string }
                        http_address: { type: string }
                        gateway_only: { type: boolean }
                        zone: { type: string }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/members:
    get:
      operationId: listMembers
      summary: Describe the primary and the progress of every member
      responses:
        "200":
          description: The primary's view.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ReplicaStatus" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/usage:
    get:
      operationId: getUsage
      summary: Read the usage and the quotas of the cell
      responses:
        "200":
          description: The usage.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Usage" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/quotas:
    get:
      operationId: listQuotas
      summary: List the quotas of subtrees and principals, with their use
      responses:
        "200":
          description: The quotas that the caller may see. A limit of 0 does not apply.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/QuotaList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }
    patch:
      operationId: setQuota
      summary: Change the quota of a subtree or a principal
      description: An absent limit keeps its value, and 0 removes it. It needs the admin permission on /.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RequestId"
        - $ref: "#/components/parameters/SessionSecret"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                path: { type: string }
                principal: { type: string }
                max_stored_bytes: { type: integer, format: int64, description: Only with path. }
                max_sessions: { type: integer, format: int64, description: Only with principal. }
                max_lock_claims: { type: integer, format: int64, description: Only with principal. }
      responses:
        "200":
          description: The revision of the cell.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revision" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Count the requests to all members, and list the busiest clients and paths
      description: The response comes after duration_ms, or a second later if a member is silent. It needs the admin permission on /.
      parameters:
        - { name: duration_ms, in: query, schema: { type: integer, minimum: 1, maximum: 60000, default: 3000 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100, default: 10 } }
        - { name: sort, in: query, schema: { type: string, enum: [requests, bytes], default: requests } }
      responses:
        "200":
          description: Each list starts with its busiest row.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Traffic" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /v1/acls:
    get:
      operationId: listAcls
      summary: List the access rules
      responses:
        "200":
          description: The rules that the caller may see.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/AclList" }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: getMetrics
      summary: Read the metrics of this replica
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: { type: string }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that this replica serves requests
      parameters:
        - name: standby
          in: query
          description: Also accept a standby member that follows its cell. Omit it in the check of a load balancer.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The replica is a caught-up voter or gateway-only member and has just completed a linearizable read.
          content:
            text/plain:
              schema: { type: string }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

  /livez:
    get:
      operationId: checkLiveness
      summary: Check that this process answers
      responses:
        "200":
          description: The process is running.
          content:
            text/plain:
              schema: { type: string }
        4XX: { $ref: "#/components/responses/Error" }
        5XX: { $ref: "#/components/responses/Error" }

components:
  headers:
    ETag:
      description: The quoted modify revision of the file.
      required: true
      schema: { type: string, pattern: '^"[0-9]+"$' }

  parameters:
    Path:
      name: path
      in: path
      required: true
      description: |
        A path whose leading slash is omitted or percent-encoded. Its other slashes may be percent-encoded
        too. It is never cleaned: an empty, "." or ".." component is an error.
      schema: { type: string, maxLength: 1024 }
    SessionId:
      name: session_id
      in: path
      required: true
      schema: { $ref: "#/components/schemas/Uint64" }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        A request ID that needs no session. A copy of the request, on any replica, returns the first result and has no
        effect of its own. Results count against the storage quota, for 24 hours by default.
      schema: { type: string, minLength: 1, maxLength: 256 }
    RequestId:
      name: Lockcell-Request-Id
      in: header
      description: |
        SESSION_ID:NUMBER:LOWEST_OUTSTANDING, instead of Idempotency-Key. A copy with the same session and number
        returns the first result. The cell drops the results of the session's numbers below LOWEST_OUTSTANDING.
      schema: { type: string, pattern: "^[0-9]{1,20}:[0-9]{1,20}:[0-9]{1,20}$" }
    SessionSecret:
      name: Lockcell-Session-Secret
      in: header
      description: createSession gives the session this secret. Every later mutation that names the session requires it.
      schema: { $ref: "#/components/schemas/Secret" }
    FenceLock:
      name: lock
      in: query
      description: The path of the lock that fences the mutation. Requires sequencer.
      schema: { type: string, minLength: 1 }
    FenceSequencer:
      name: sequencer
      in: query
      description: Fail with stale_sequencer unless this is a current grant of the lock. Requires lock.
      schema: { $ref: "#/components/schemas/Uint64" }
    WorkerSessionId:
      name: session_id
      in: query
      required: true
      schema: { $ref: "#/components/schemas/Uint64" }
    CordonedName:
      name: worker_name
      in: query
      description: Required unless label is given.
      schema: { type: string, minLength: 1, maxLength: 256 }
    CordonedLabel:
      name: label
      in: query
      description: KEY=VALUE.
      schema: { type: string, minLength: 3, maxLength: 128 }
    WorkerName:
      name: worker_name
      in: query
      required: true
      schema: { type: string, minLength: 1, maxLength: 256 }
    ShardIndex:
      name: index
      in: query
      required: true
      schema: { $ref: "#/components/schemas/ShardIndex" }
    At:
      name: at
      in: query
      description: Read the permanent files at this point. Lockcell-Revision is then its revision, which later pages need.
      schema: { $ref: "#/components/schemas/Point" }
    From:
      name: from
      in: query
      required: true
      description: The point of the old contents.
      schema: { $ref: "#/components/schemas/Point" }
    To:
      name: to
      in: query
      description: The point of the new contents. Absent selects the current revision.
      schema: { $ref: "#/components/schemas/Point" }
    Recursive:
      name: recursive
      in: query
      description: Include every file below the path.
      schema: { type: boolean, default: false }
    PageToken:
      name: page_token
      in: query
      description: The next_page_token of the previous page.
      schema: { type: string, minLength: 1 }
    PageSize:
      name: page_size
      in: query
      schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 }

  responses:
    Error:
      description: The request failed. Unless the code is outcome_unknown, this copy of it had no effect.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }

  schemas:
    Uint64:
      description: A sequencer, revision, index or ID in decimal. It may exceed 2^53.
      type: string
      pattern: "^[0-9]{1,20}$"
    Secret:
      description: Random text that the client chooses for a session. No response contains it.
      type: string
      minLength: 16
      maxLength: 256
    Hex64:
      type: string
      pattern: "^[0-9a-f]{16}$"
    NextPageToken:
      description: Empty on the last page.
      type: string
      pattern: "^[A-Za-z0-9_-]*$"
    LockMode:
      type: string
      enum: [exclusive, shared]

    Error:
      type: object
      additionalProperties: false
      required: [code, message, retryable]
      properties:
        code:
          type: string
          enum:
            - invalid_argument # 400; 404 or 405 for an unknown route
            - unauthenticated # 401
            - permission_denied # 403
            - not_found # 404
            - lock_held # 409
            - already_held # 409
            - cancelled # 409
            - session_expired # 410
            - history_compacted # 410
            - revision_mismatch # 412
            - stale_sequencer # 412
            - failed_precondition # 412
            - too_large # 413
            - request_id_reused # 422
            - overloaded # 429
            - unavailable # 503
            - outcome_unknown # 503
            - quota_exceeded # 507
        message: { type: string }
        retryable:
          description: Sending the same request again is safe and may succeed.
          type: boolean
        sequencer: { $ref: "#/components/schemas/Uint64" } # the existing grant, with already_held
        oldest_revision: { $ref: "#/components/schemas/Uint64" } # the lowest after_revision or point, if that was out of range

    Revision:
      type: object
      additionalProperties: false
      required: [revision]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" }
        removal_deferred:
          type: boolean
          description: Files or locks of the closed session were removed after `revision`, and before this response.

    FileChange:
      type: object
      additionalProperties: false
      required: [path]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" } # absent inside a TransactionResult
        path: { type: string }
        # A deleted file has none of the following.
        size: { type: integer }
        checksum: { $ref: "#/components/schemas/Hex64" } # XXH64 of the content
        create_revision: { $ref: "#/components/schemas/Uint64" }
        modify_revision: { $ref: "#/components/schemas/Uint64" }
        ephemeral_session_id: { $ref: "#/components/schemas/Uint64" }

    FileEntry:
      type: object
      additionalProperties: false
      required: [path]
      properties:
        path: { type: string }
        # An absent file has none of the following.
        content_base64: { type: string, format: byte }
        size: { type: integer }
        checksum: { $ref: "#/components/schemas/Hex64" } # XXH64 of the content
        create_revision: { $ref: "#/components/schemas/Uint64" }
        modify_revision: { $ref: "#/components/schemas/Uint64" }
        ephemeral_session_id: { $ref: "#/components/schemas/Uint64" }

    FileList:
      type: object
      additionalProperties: false
      required: [revision, files]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" }
        files: { type: array, items: { $ref: "#/components/schemas/FileEntry" } }

    TreeUpdate:
      type: object
      additionalProperties: false
      required: [revision, clears_copy, files, is_complete, cursor]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" }
        clears_copy:
          description: Discard the copy before applying `files`.
          type: boolean
        files:
          description: Apply in order. Delete an absent file, if the copy has it.
          type: array
          items: { $ref: "#/components/schemas/FileEntry" }
        is_complete:
          description: The copy is now the subtree at `revision`. Otherwise do not use it before the next update.
          type: boolean
        cursor: { type: string, pattern: "^[A-Za-z0-9_-]+$" }

    Directory:
      type: object
      additionalProperties: false
      required: [entries, revision, next_page_token]
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/DirectoryEntry" } }
        revision: { $ref: "#/components/schemas/Uint64" }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    DirectoryEntry:
      type: object
      additionalProperties: false
      required: [name, is_directory]
      properties:
        name: { type: string }
        is_directory: { type: boolean }
        # A directory has none of the following.
        size: { type: integer }
        checksum: { $ref: "#/components/schemas/Hex64" } # XXH64 of the content
        create_revision: { $ref: "#/components/schemas/Uint64" }
        modify_revision: { $ref: "#/components/schemas/Uint64" }
        ephemeral_session_id: { $ref: "#/components/schemas/Uint64" }

    Point:
      description: A revision, an RFC 3339 time with an offset, or an age such as 10m.
      type: string
      minLength: 1

    Version:
      type: object
      additionalProperties: false
      required: [path, revision, time, principal, change, deleted, size]
      properties:
        path: { type: string }
        revision: { $ref: "#/components/schemas/Uint64" }
        time: { type: string } # RFC 3339; empty for a version that precedes the retained changes
        principal: { type: string }
        change: { type: string, enum: [create, update, delete] }
        deleted: { type: boolean }
        size: { type: integer }

    VersionList:
      type: object
      additionalProperties: false
      required: [versions, revision, oldest_revision, oldest_time, next_page_token]
      properties:
        versions: { type: array, items: { $ref: "#/components/schemas/Version" } }
        revision: { $ref: "#/components/schemas/Uint64" }
        oldest_revision: { $ref: "#/components/schemas/Uint64" } # the oldest point of the requested files
        oldest_time: { type: string }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    FileInfo:
      type: object
      additionalProperties: false
      required: [size, checksum, create_revision, modify_revision]
      properties:
        size: { type: integer }
        checksum: { $ref: "#/components/schemas/Hex64" }
        create_revision: { $ref: "#/components/schemas/Uint64" }
        modify_revision: { $ref: "#/components/schemas/Uint64" }

    Change:
      type: object
      additionalProperties: false
      required: [path, action]
      properties:
        path: { type: string }
        action: { type: string, enum: [create, update, delete] }
        old: { $ref: "#/components/schemas/FileInfo" } # only in a ChangeList, like new
        new: { $ref: "#/components/schemas/FileInfo" }

    ChangeList:
      type: object
      additionalProperties: false
      required: [from_revision, to_revision, changes, next_page_token]
      properties:
        from_revision: { $ref: "#/components/schemas/Uint64" }
        to_revision: { $ref: "#/components/schemas/Uint64" }
        changes: { type: array, items: { $ref: "#/components/schemas/Change" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    Difference:
      type: object
      additionalProperties: false
      required: [path, action, from_revision, to_revision, is_binary, diff]
      properties:
        path: { type: string }
        action: { type: string, enum: [create, update, delete, ""] } # empty for equal contents
        from_revision: { $ref: "#/components/schemas/Uint64" }
        to_revision: { $ref: "#/components/schemas/Uint64" }
        is_binary: { type: boolean }
        diff: { type: string } # in the unified format; empty if is_binary

    Reversion:
      type: object
      additionalProperties: false
      required: [revision, to_revision, is_atomic, changes, ephemeral_files]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" } # the current one after a dry run
        to_revision: { $ref: "#/components/schemas/Uint64" }
        is_atomic: { type: boolean }
        changes: { type: array, items: { $ref: "#/components/schemas/Change" } }
        ephemeral_files: { type: integer } # not restored, because an ephemeral file has their path

    RetentionList:
      type: object
      additionalProperties: false
      required: [retentions]
      properties:
        retentions: { type: array, items: { $ref: "#/components/schemas/Retention" } }

    Retention:
      type: object
      additionalProperties: false
      required: [path, duration_seconds, max_bytes, stored_bytes]
      properties:
        path: { type: string }
        duration_seconds: { type: integer }
        max_bytes: { type: integer }
        stored_bytes: { type: integer }

    AdministrativeChangeList:
      type: object
      additionalProperties: false
      required: [changes, next_page_token]
      properties:
        changes: { type: array, items: { $ref: "#/components/schemas/AdministrativeChange" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    AdministrativeChange:
      type: object
      additionalProperties: false
      required: [number, revision, time, principal, operation, arguments]
      properties:
        number: { $ref: "#/components/schemas/Uint64" }
        revision: { $ref: "#/components/schemas/Uint64" }
        time: { type: string }
        principal: { type: string }
        operation: { type: string }
        arguments: { type: array, items: { $ref: "#/components/schemas/Argument" } }

    Argument:
      type: object
      additionalProperties: false
      required: [name, value]
      properties:
        name: { type: string }
        value: { type: string }

    Transaction:
      type: object
      additionalProperties: false
      properties:
        conditions: { type: array, maxItems: 128, items: { $ref: "#/components/schemas/Condition" } }
        operations: { type: array, maxItems: 128, items: { $ref: "#/components/schemas/Operation" } }

    Condition:
      type: object
      additionalProperties: false
      required: [type, path]
      properties:
        type:
          description: The types revision and sequencer require the field of the same name.
          type: string
          enum: [revision, sequencer, absent, exists]
        path: { type: string }
        revision: { $ref: "#/components/schemas/Uint64" }
        sequencer: { $ref: "#/components/schemas/Uint64" }

    Operation:
      type: object
      additionalProperties: false
      required: [type, path]
      properties:
        type:
          description: The type put requires exactly one of content and content_base64.
          type: string
          enum: [put, delete]
        path: { type: string }
        content: { type: string }
        content_base64: { type: string, format: byte }
        ephemeral_session_id: { $ref: "#/components/schemas/Uint64" }
        ephemeral_session_secret: { $ref: "#/components/schemas/Secret" } # if it is not Lockcell-Session-Secret

    TransactionResult:
      type: object
      additionalProperties: false
      required: [revision, files]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" }
        files: { type: array, items: { $ref: "#/components/schemas/FileChange" } }

    Event:
      type: object
      additionalProperties: false
      required: [type, path, revision, cause]
      properties:
        type:
          type: string
          enum: [file_created, file_modified, file_deleted, lock_acquired, lock_released, waiter_added, waiter_removed,
            worker_joined, shard_granted, shard_revoked, worker_left, group_changed, shard_prepare, shard_prepare_cancelled]
        path: { type: string }
        revision: { $ref: "#/components/schemas/Uint64" }
        cause:
          type: string
          enum: [requested, queue_advanced, session_closed, session_expired, session_revoked, acquire_cancelled, cell_restored,
            shard_unowned, rebalance, worker_leaving, worker_cordoned, worker_unresponsive, worker_limit, shard_pinned,
            shard_failed, shard_retried, shard_disabled, group_resized]
        # Lock events only.
        sequencer: { $ref: "#/components/schemas/Uint64" }
        session_id: { $ref: "#/components/schemas/Uint64" }
        mode: { $ref: "#/components/schemas/LockMode" }
        # In a watch, the events of a shard group and of the locks of its shards.
        shard_count: { type: integer } # 0 once the group is deleted
        shard_index: { $ref: "#/components/schemas/ShardIndex" }
        worker_name: { type: string } # of a new owner or worker, like its value
        value: { type: string }
        value_base64: { type: string, format: byte }
        # Lock history only.
        session_name: { type: string }
        time: { type: string, format: date-time }

    ShardIndex:
      type: integer
      minimum: 0
      maximum: 999999

    GroupSettings:
      description: An absent field keeps its value. docs/guides/shards.md explains them.
      type: object
      additionalProperties: false
      properties:
        shard_count: { type: integer, minimum: 1, maximum: 1000000 }
        max_shards_per_worker: { type: integer, minimum: 0 } # 0 selects 32768
        max_concurrent_moves: { type: integer, minimum: 1, maximum: 1000000 } # by default 2% of the shards, at least 256
        start_delay_ms: { type: integer, minimum: 0, maximum: 3600000 } # initially 3000
        rebalance_delay_ms: { type: integer, minimum: 0, maximum: 3600000 } # initially 5000
        release_timeout_ms: { type: integer, minimum: 1, maximum: 3600000 } # initially 30000
        prepare_timeout_ms: { type: integer, minimum: 1, maximum: 3600000 } # initially 30000

    GroupSummary:
      type: object
      additionalProperties: false
      required: [path, shard_count, max_shards_per_worker, max_concurrent_moves, start_delay_ms, rebalance_delay_ms,
        release_timeout_ms, worker_count, unowned_count, moving_count, stuck_count, failing_worker_count, external_count,
        prepare_timeout_ms, unserved_count, failing_shard_count, disabled_count, preparing_count,
        starting, move_count, failure_count]
      properties:
        path: { type: string }
        shard_count: { type: integer }
        max_shards_per_worker: { type: integer }
        max_concurrent_moves: { type: integer }
        start_delay_ms: { type: integer }
        rebalance_delay_ms: { type: integer }
        release_timeout_ms: { type: integer }
        prepare_timeout_ms: { type: integer }
        worker_count: { type: integer }
        unserved_count: { type: integer } # in the states unowned, failing and unresponsive
        unowned_count: { type: integer }
        failing_shard_count: { type: integer }
        disabled_count: { type: integer }
        preparing_count: { type: integer } # with a next owner, and not yet revoked
        moving_count: { type: integer } # revoked and not yet released
        stuck_count: { type: integer } # moving for longer than release_timeout_ms
        failing_worker_count: { type: integer }
        external_count: { type: integer } # held or awaited by a session that is not a worker
        starting: { type: boolean } # start_delay_ms may be withholding shards
        move_count: { type: integer } # since the group was created, like failure_count
        failure_count: { type: integer }

    GroupList:
      type: object
      additionalProperties: false
      required: [groups, next_page_token]
      properties:
        groups: { type: array, items: { $ref: "#/components/schemas/GroupSummary" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    GroupPage:
      description: A GroupSummary with one page of workers. Only the first page has the cordons and pins.
      type: object
      additionalProperties: false
      required: [path, shard_count, max_shards_per_worker, max_concurrent_moves, start_delay_ms, rebalance_delay_ms,
        release_timeout_ms, worker_count, unowned_count, moving_count, stuck_count, failing_worker_count, external_count,
        prepare_timeout_ms, unserved_count, failing_shard_count, disabled_count, preparing_count,
        starting, move_count, failure_count, workers, cordoned_names, cordoned_labels, pins, next_page_token]
      properties:
        path: { type: string }
        shard_count: { type: integer }
        max_shards_per_worker: { type: integer }
        max_concurrent_moves: { type: integer }
        start_delay_ms: { type: integer }
        rebalance_delay_ms: { type: integer }
        release_timeout_ms: { type: integer }
        prepare_timeout_ms: { type: integer }
        worker_count: { type: integer }
        unserved_count: { type: integer } # in the states unowned, failing and unresponsive
        unowned_count: { type: integer }
        failing_shard_count: { type: integer }
        disabled_count: { type: integer }
        preparing_count: { type: integer } # with a next owner, and not yet revoked
        moving_count: { type: integer }
        stuck_count: { type: integer }
        failing_worker_count: { type: integer }
        external_count: { type: integer }
        starting: { type: boolean }
        move_count: { type: integer }
        failure_count: { type: integer }
        workers: { type: array, items: { $ref: "#/components/schemas/Worker" } }
        cordoned_names: { type: array, items: { type: string } }
        cordoned_labels: { type: array, items: { type: string } } # KEY=VALUE
        pins: { type: array, items: { $ref: "#/components/schemas/ShardPin" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    Worker:
      type: object
      additionalProperties: false
      required: [name, session_id, weight, value, shard_count, moving_count, stuck_count, cordoned, leaving, failing,
        failure_count, last_failure, joined_at, host, labels, cost, preparing_count, unresponsive]
      properties:
        host: { type: string }
        labels: { $ref: "#/components/schemas/Labels" }
        cost: { type: integer } # the sum over its shards
        preparing_count: { type: integer }
        unresponsive: { type: boolean } # past half of its lease
        name: { type: string }
        session_id: { $ref: "#/components/schemas/Uint64" }
        weight: { type: integer }
        value: { type: string }
        value_base64: { type: string, format: byte } # the exact bytes of a value that is not UTF-8
        shard_count: { type: integer }
        moving_count: { type: integer }
        stuck_count: { type: integer }
        cordoned: { type: boolean }
        leaving: { type: boolean }
        failing: { type: boolean }
        failure_count: { type: integer }
        last_failure: { type: string }
        joined_at: { type: string, format: date-time }

    Labels:
      type: object
      maxProperties: 16
      additionalProperties: { type: string, minLength: 1 }

    ShardCosts:
      type: object
      additionalProperties: false
      required: [costs]
      properties:
        costs:
          type: array
          minItems: 1
          maxItems: 1024
          items:
            type: object
            additionalProperties: false
            required: [index, cost]
            properties:
              index: { $ref: "#/components/schemas/ShardIndex" }
              cost: { type: integer, minimum: 1, maximum: 1000000 }

    ShardPreparation:
      type: object
      additionalProperties: false
      required: [index, revision]
      properties:
        index: { $ref: "#/components/schemas/ShardIndex" }
        revision: { $ref: "#/components/schemas/Uint64" } # of the shard_prepare event
        failure: { type: string, maxLength: 256 } # in a request, why the worker cannot take the shard

    PreparationReport:
      type: object
      additionalProperties: false
      required: [session_id, preparations]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        preparations: { type: array, minItems: 1, maxItems: 256, items: { $ref: "#/components/schemas/ShardPreparation" } }

    ShardPin:
      type: object
      additionalProperties: false
      required: [index, worker_name]
      properties:
        index: { $ref: "#/components/schemas/ShardIndex" }
        worker_name: { type: string }

    JoinGroup:
      description: With shard_count, an absent group is created with the given settings.
      type: object
      additionalProperties: false
      required: [session_id]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        name: { type: string, maxLength: 256 } # by default that of the session, or its ID
        weight: { type: integer, minimum: 1, maximum: 10000, default: 1 }
        value: { type: string } # what routers see, such as an address
        host: { type: string, maxLength: 256 } # after a crash, new workers with the same name or host are avoided
        labels: { $ref: "#/components/schemas/Labels" }
        prepares: { type: boolean, default: false } # the worker answers shard_prepare events
        shard_count: { type: integer, minimum: 1, maximum: 1000000 }
        max_shards_per_worker: { type: integer, minimum: 0 } # 0 selects 32768
        max_concurrent_moves: { type: integer, minimum: 1, maximum: 1000000 } # by default 2% of the shards, at least 256
        start_delay_ms: { type: integer, minimum: 0, maximum: 3600000 } # initially 3000
        rebalance_delay_ms: { type: integer, minimum: 0, maximum: 3600000 } # initially 5000
        release_timeout_ms: { type: integer, minimum: 1, maximum: 3600000 } # initially 30000
        prepare_timeout_ms: { type: integer, minimum: 1, maximum: 3600000 } # initially 30000

    WorkerShards:
      type: object
      additionalProperties: false
      required: [revision, shard_count, leaving, grants, preparations, prepare_timeout_ms]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" }
        shard_count: { type: integer }
        leaving: { type: boolean }
        grants: { type: array, items: { $ref: "#/components/schemas/ShardGrant" } }
        preparations: { type: array, items: { $ref: "#/components/schemas/ShardPreparation" } }
        prepare_timeout_ms: { type: integer }

    ShardGrant:
      type: object
      additionalProperties: false
      required: [index, sequencer, revoked]
      properties:
        index: { $ref: "#/components/schemas/ShardIndex" }
        sequencer: { $ref: "#/components/schemas/Uint64" }
        revoked: { type: boolean }

    ShardRelease:
      type: object
      additionalProperties: false
      required: [session_id, grants]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        grants: { type: array, minItems: 1, maxItems: 256, items: { $ref: "#/components/schemas/ReleasedShard" } }

    ReleasedShard:
      type: object
      additionalProperties: false
      required: [index, sequencer]
      properties:
        index: { $ref: "#/components/schemas/ShardIndex" }
        sequencer: { $ref: "#/components/schemas/Uint64" }

    ShardFailure:
      type: object
      additionalProperties: false
      required: [session_id, index, sequencer]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        index: { $ref: "#/components/schemas/ShardIndex" }
        sequencer: { $ref: "#/components/schemas/Uint64" }
        message: { type: string, maxLength: 256 } # without control characters

    ShardList:
      type: object
      additionalProperties: false
      required: [revision, shard_count, owners, next_page_token]
      properties:
        revision: { $ref: "#/components/schemas/Uint64" }
        shard_count: { type: integer }
        owners: { type: array, items: { $ref: "#/components/schemas/ShardOwner" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    ShardOwner:
      type: object
      additionalProperties: false
      required: [index, sequencer, revoked, stuck, session_id, worker_name, value, state, cost]
      description: Without an owner, session_id and sequencer are "0".
      properties:
        state: { type: string, enum: [served, unowned, failing, unresponsive, disabled] }
        cost: { type: integer }
        move_reason: { type: string } # during a move, like next_worker_name: a cause of an Event
        next_worker_name: { type: string }
        last_failure: { type: string }
        index: { $ref: "#/components/schemas/ShardIndex" }
        sequencer: { $ref: "#/components/schemas/Uint64" }
        revoked: { type: boolean }
        stuck: { type: boolean }
        session_id: { $ref: "#/components/schemas/Uint64" }
        worker_name: { type: string }
        value: { type: string }
        value_base64: { type: string, format: byte } # the exact bytes of a value that is not UTF-8

    NewSession:
      type: object
      additionalProperties: false
      properties:
        name: { type: string, maxLength: 256 }
        lease_ms: { type: integer, minimum: 1000, maximum: 60000, default: 12000 }
        nonce:
          description: 16 random bytes. Copies of the request with one nonce return one session while it lives.
          type: string
          pattern: "^[0-9a-fA-F]{32}$"

    SessionLease:
      type: object
      additionalProperties: false
      required: [session_id, valid_for_ms]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        valid_for_ms:
          description: How long the locks of the session are valid, from the time at which the request was sent.
          type: integer

    Renewal:
      description: At most 16 KiB, which is enough for 500 sessions.
      type: object
      additionalProperties: false
      required: [session_ids]
      properties:
        session_ids: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Uint64" } }

    RenewalResult:
      type: object
      additionalProperties: false
      required: [valid_for_ms, ended_session_ids, denied_session_ids]
      properties:
        valid_for_ms:
          description: As in SessionLease, for the shortest lease among the renewed sessions.
          type: integer
        ended_session_ids: { type: array, items: { $ref: "#/components/schemas/Uint64" } }
        denied_session_ids:
          description: Those of ended_session_ids that are unchanged, because they have another secret.
          type: array
          items: { $ref: "#/components/schemas/Uint64" }

    Session:
      type: object
      additionalProperties: false
      required: [session_id, name, principal, lease_ms, remaining_ms, revoked, created_at, held_lock_count]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        name: { type: string }
        principal: { type: string }
        lease_ms: { type: integer }
        remaining_ms: { type: integer }
        revoked: { type: boolean }
        created_at: { type: string, format: date-time }
        held_lock_count: { type: integer }
        # A SessionList omits the following.
        held_locks: { type: array, items: { type: string } }
        awaited_locks: { type: array, items: { type: string } }
        ephemeral_files: { type: array, items: { type: string } }
        # Each of those lists has at most 1,000 paths.
        awaited_lock_count: { type: integer }
        ephemeral_file_count: { type: integer }

    SessionList:
      type: object
      additionalProperties: false
      required: [sessions, next_page_token]
      properties:
        sessions: { type: array, items: { $ref: "#/components/schemas/Session" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    Acquire:
      type: object
      additionalProperties: false
      required: [session_id]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        mode: { $ref: "#/components/schemas/LockMode" }
        wait_ms:
          description: How long to wait in the queue before failing with lock_held.
          type: integer
          minimum: 0
          maximum: 86400000
          default: 0
        value: { $ref: "#/components/schemas/LockValue" }
        lock_delay_ms: { $ref: "#/components/schemas/LockDelayMs" }

    JoinQueue:
      type: object
      additionalProperties: false
      required: [session_id]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        mode: { $ref: "#/components/schemas/LockMode" }
        value: { $ref: "#/components/schemas/LockValue" }
        lock_delay_ms: { $ref: "#/components/schemas/LockDelayMs" }

    LockValue:
      description: Text that readers of the lock see, such as the holder's address.
      type: string
      maxLength: 1024

    LockDelayMs:
      description: How long the lock is not granted after the holder's session has expired.
      type: integer
      minimum: 0
      maximum: 60000
      default: 0

    Grant:
      type: object
      additionalProperties: false
      required: [sequencer]
      properties:
        sequencer: { $ref: "#/components/schemas/Uint64" }

    Lock:
      type: object
      additionalProperties: false
      required: [path, holders, waiters, waiter_count, delay_remaining_ms]
      properties:
        path: { type: string }
        holders: { type: array, items: { $ref: "#/components/schemas/LockClaim" } }
        waiters: { type: array, items: { $ref: "#/components/schemas/LockClaim" } } # the head of the queue
        waiter_count: { type: integer }
        delay_remaining_ms: { type: integer }

    LockClaim:
      type: object
      additionalProperties: false
      required: [session_id, session_name, mode, value]
      properties:
        session_id: { $ref: "#/components/schemas/Uint64" }
        session_name: { type: string }
        mode: { $ref: "#/components/schemas/LockMode" }
        value: { type: string }
        value_base64: { type: string, format: byte } # only if the value is not UTF-8
        sequencer: { $ref: "#/components/schemas/Uint64" } # holders
        acquired_at: { type: string, format: date-time } # holders
        waiting_since: { type: string, format: date-time } # waiters

    LockList:
      type: object
      additionalProperties: false
      required: [locks, next_page_token]
      properties:
        locks: { type: array, items: { $ref: "#/components/schemas/Lock" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    LockHistory:
      type: object
      additionalProperties: false
      required: [events, next_page_token]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        next_page_token: { $ref: "#/components/schemas/NextPageToken" }

    ReplicaStatus:
      type: object
      additionalProperties: false
      required: [name, role, primary, term, applied_index, commit_index, revision, generation, state_checksum, ready, version, members, conditions]
      properties:
        name: { type: string }
        role: { type: string, enum: [primary, backup, gateway-only, standby, replaced, recovering, uninitialized] }
        primary: { type: string } # empty if there is none
        term: { $ref: "#/components/schemas/Uint64" }
        applied_index: { $ref: "#/components/schemas/Uint64" }
        commit_index: { $ref: "#/components/schemas/Uint64" }
        revision: { $ref: "#/components/schemas/Uint64" }
        cell_id: { $ref: "#/components/schemas/Hex64" }
        generation: { type: integer, minimum: 0 } # raised by each restore
        state_checksum: { $ref: "#/components/schemas/Hex64" }
        ready: { type: boolean }
        problem: { type: string } # why the replica is not ready
        version: { type: string }
        lag_ms: { type: integer } # on a standby member
        members: { type: array, items: { $ref: "#/components/schemas/Member" } }
        conditions: { type: array, items: { $ref: "#/components/schemas/HealthCondition" } }
        connection_count: { type: integer, minimum: 0 } # of clients
        moves: { type: array, items: { $ref: "#/components/schemas/Move" } }

    Move: # why a replica is the primary, or why it has recently sent clients to other members
      type: object
      additionalProperties: false
      required: [replica, age_ms, reason]
      properties:
        replica: { type: string }
        age_ms: { type: integer, minimum: 0 }
        reason: { type: string } # continues a sentence that begins with the replica's name

    Health:
      type: object
      additionalProperties: false
      required: [state, primary, problems, warnings, conditions, replica, members]
      properties:
        state: { type: string, enum: [healthy, degraded, unavailable] }
        primary: { type: string } # empty if there is none
        generation: { type: integer, minimum: 0 } # absent until the replica belongs to a cell
        standbys:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, lag_ms]
            properties:
              name: { type: string }
              lag_ms: { type: integer }
        next_step: { type: string } # the first problem or else the first warning, with its remedy
        problems: { type: array, items: { type: string } }
        warnings: { type: array, items: { type: string } }
        conditions: { type: array, items: { $ref: "#/components/schemas/HealthCondition" } }
        moves: { type: array, items: { $ref: "#/components/schemas/Move" } } # the latest first
        replica: { $ref: "#/components/schemas/ReplicaStatus" }
        members: { type: array, items: { $ref: "#/components/schemas/Member" } }

    HealthCondition:
      type: object
      additionalProperties: false
      required: [name, severity, message, cell_wide]
      properties:
        name: { type: string } # see "Conditions" in docs/operations/monitoring.md
        severity: { type: string, enum: [warning, refusing] }
        message: { type: string } # the values and the remedy
        cell_wide: { type: boolean } # every current replica reports it
        replica: { type: string } # in Health.conditions, unless cell_wide

    Member:
      type: object
      additionalProperties: false
      required: [name, peer_address, voter, gateway_only, role]
      properties:
        role: { type: string, enum: [voter, learner, gateway, standby] } # a learner becomes a voter once it has caught up
        zone: { type: string } # from serve --zone
        parent: { type: string } # the member from which a gateway or a standby member takes the log
        lag_ms: { type: integer } # a gateway's delay behind its parent, or the age of a standby member's state
        name: { type: string }
        peer_address: { type: string }
        client_address: { type: string } # once the member has advertised it
        http_address: { type: string } # likewise
        voter: { type: boolean }
        gateway_only: { type: boolean } # serves clients and never votes
        state: { type: string, enum: [caught_up, catching_up, running, unreachable, unknown] } # in Health.members
        answers: { type: boolean } # it answers the reporting replica, which has no primary
        lost_data: { type: boolean } # it runs on an empty data directory, and there is no primary to fill it
        new_peer_address: { type: string } # it runs at this address, and receives nothing at peer_address
        # Only the primary reports the following.
        reachable: { type: boolean }
        caught_up: { type: boolean }
        lag_entries: { $ref: "#/components/schemas/Uint64" }

    Usage:
      type: object
      additionalProperties: false
      required: [stored_bytes, file_count, session_count, lock_claim_count, limits]
      properties:
        stored_bytes: { type: integer, format: int64 }
        file_count: { type: integer, format: int64 }
        session_count: { type: integer, format: int64 }
        lock_claim_count: { type: integer, format: int64 }
        limits: { $ref: "#/components/schemas/Limits" }

    Limits:
      type: object
      additionalProperties: false
      required: [max_stored_bytes, max_sessions, max_lock_claims, result_retention_seconds]
      properties:
        max_stored_bytes: { type: integer, format: int64 }
        max_sessions: { type: integer, format: int64 }
        max_lock_claims: { type: integer, format: int64 }
        result_retention_seconds: { type: integer, format: int64 }

    QuotaList:
      type: object
      additionalProperties: false
      required: [paths, principals]
      properties:
        paths: { type: array, items: { $ref: "#/components/schemas/PathQuota" } }
        principals: { type: array, items: { $ref: "#/components/schemas/PrincipalQuota" } }
        shard_count: { type: integer, format: int64, description: The shards of all groups. Only an administrator gets it. }

    PathQuota:
      type: object
      additionalProperties: false
      required: [path, max_stored_bytes, stored_bytes, counting]
      properties:
        path: { type: string }
        max_stored_bytes: { type: integer, format: int64 }
        stored_bytes: { type: integer, format: int64 }
        counting: { type: boolean, description: stored_bytes does not yet include all files that preceded the quota. }
        shard_count: { type: integer, format: int64, description: The shards of its groups. Absent without a group. }
        max_shards: { type: integer, format: int64, description: Its current limit or share of shards. Absent without a group. }

    PrincipalQuota:
      type: object
      additionalProperties: false
      required: [principal, max_sessions, max_lock_claims, session_count, lock_claim_count]
      properties:
        principal: { type: string }
        max_sessions: { type: integer, format: int64 }
        max_lock_claims: { type: integer, format: int64 }
        session_count: { type: integer, format: int64 }
        lock_claim_count: { type: integer, format: int64 }
        shard_count: { type: integer, format: int64, description: The shards of its groups. Absent without a group. }
        max_shards: { type: integer, format: int64, description: Its current limit or share of shards. Absent without a group. }

    Traffic:
      type: object
      additionalProperties: false
      required: [paths, clients, locks, principals, hosts, total, duration_ms, missing_members]
      properties:
        paths: { type: array, items: { $ref: "#/components/schemas/TrafficRow" } }
        clients: { type: array, items: { $ref: "#/components/schemas/TrafficRow" } }
        locks: { type: array, items: { $ref: "#/components/schemas/TrafficRow" } }
        principals: { type: array, items: { $ref: "#/components/schemas/TrafficRow" } }
        hosts: { type: array, items: { $ref: "#/components/schemas/TrafficRow" } }
        total: { $ref: "#/components/schemas/TrafficRow" }
        duration_ms: { type: integer }
        missing_members: { type: array, items: { type: string } }

    TrafficRow:
      type: object
      additionalProperties: false
      required: [requests_per_second, request_bytes_per_second, response_bytes_per_second]
      properties:
        path: { type: string }
        principal: { type: string }
        host: { type: string }
        requests_per_second: { type: number }
        request_bytes_per_second: { type: number }
        response_bytes_per_second: { type: number }

    AclList:
      type: object
      additionalProperties: false
      required: [rules]
      properties:
        rules: { type: array, items: { $ref: "#/components/schemas/AclRule" } }

    AclRule:
      type: object
      additionalProperties: false
      required: [path, principal, permissions]
      properties:
        path: { type: string }
        principal: { type: string }
        permissions: { type: array, items: { type: string, enum: [read, write, lock, admin] } }
