-- An assembly's version counts the writes of its objects, and `recent` lists the slots of the
-- latest 32, newest first. The fill factors, which hold only for loading, leave room for heap-only
-- updates.
create table assembly (
  id int primary key,
  version int not null default 0,
  recent smallint[] not null default '{}'
) with (fillfactor = 20);

create table object (
  assembly int not null,
  slot smallint not null,
  data bytea storage external not null,
  primary key (assembly, slot)
) with (fillfactor = 65, toast_tuple_target = 8160);

-- The slots written in the last `behind` writes, or all if those are no longer listed. Inlined.
-- The driver fills in the list of all slots.
create function changed(recent smallint[], behind int) returns smallint[]
language sql immutable as $$
  select case when behind <= 32 then recent[1:behind] else '{ALL_SLOTS}'::smallint[] end
$$;

-- Locks assemblies until commit, in the order given, which is ascending.
create function lock_all(ids int[], writing boolean[]) returns void language plpgsql as $$
begin
  perform case when exclusive then pg_advisory_xact_lock(id) else pg_advisory_xact_lock_shared(id) end
  from unnest(ids, writing) as wanted (id, exclusive);
end
$$;

-- Locks the assemblies read, checks that no object read has changed, and
-- writes. Returns the written assemblies' ids and new versions in turn, or null after a conflict.
-- An empty value deletes its object.
-- At READ COMMITTED each statement takes its snapshot after the locks are held.
create function commit_writes(
  ids int[], versions int[], masks bigint[], writing boolean[],
  write_assemblies int[], write_slots smallint[], write_data bytea[]
) returns int[] language plpgsql as $$
declare
  result int[];
  updated int;
begin
  perform lock_all(ids, writing);

  perform from assembly a
  where a.id = any (ids)
    and a.version <> versions[array_position(ids, a.id)]
    and exists (
      select from unnest(changed(a.recent, a.version - versions[array_position(ids, a.id)])) as slot
      where (masks[array_position(ids, a.id)] >> (slot & 63)) & 1 = 1);
  if found then
    return null;
  end if;

  update object o set data = w.data
  from unnest(write_assemblies, write_slots, write_data) as w (assembly, slot, data)
  where o.assembly = w.assembly and o.slot = w.slot and w.data <> '';

  get diagnostics updated = row_count;
  if updated < cardinality(write_slots) then
    merge into object o
    using unnest(write_assemblies, write_slots, write_data) as w (assembly, slot, data)
    on o.assembly = w.assembly and o.slot = w.slot
    when matched and w.data = '' then delete
    when not matched then insert values (w.assembly, w.slot, w.data);
  end if;

  -- The writes are sorted, so each assembly's slots are one stretch of the array.
  with raised as (
    update assembly a set
      version = a.version + cardinality(array_positions(write_assemblies, a.id)),
      recent = (write_slots[
        array_position(write_assemblies, a.id)
        : array_position(write_assemblies, a.id) + cardinality(array_positions(write_assemblies, a.id)) - 1
      ] || a.recent)[1:32]
    where a.id = any (write_assemblies)
    returning a.id, a.version)
  select array_agg(array[id, version]) into result from raised;
  return result;
end
$$;
